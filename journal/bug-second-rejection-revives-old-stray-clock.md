# The second rejection of a saved first record undid the first

**Found by** the independent test of the input fixes.

**How it showed.** 6e56040 had saved a stray first record in two partitions. After the upgrade, the operator rejected each at its halt, and the alarm of the partition that was rejected first was missing.

**Cause.** The [earlier fix](bug-old-rejection-refused-after-upgrade.md) took a rejection in the job's previous configuration to mean that the record had been rejected when it was read. That configuration had halted before it saved a checkpoint.

**Fix.** Such a rejection counts only if no partition is past its first record, and a partition without a rejection has the same clock, which is how an added partition gets one.

**Cost.** None measured. The checkpoint cannot tell an added partition from two stray first records with the same millisecond in a job that has read nothing else.

**Test.** `JobPreparerTest.discardsOldStrayClockAtEachResume`.
