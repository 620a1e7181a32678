# The second rejection of a saved first record undid the first

**Found by** the independent test of the input fixes.

**How it showed.** 6e56040 had saved a stray first record in two partitions. After the upgrade, the operator rejected each at its halt, and the alarm of the partition that was rejected first was missing.

**Cause.** The [earlier fix](bug-old-rejection-refused-after-upgrade.md) took a rejection in the job's previous configuration to mean that the record had been rejected when it was read. That configuration had halted before it saved a checkpoint.

**Fix.** Such a rejection is newer than the checkpoint if the previous configuration's restore point has lowered the partition's watermark.

**Failed attempt.** Trusting the rejection only beside another partition with the same clock. An independent test broke it with [an empty partition](bug-empty-partition-revives-old-stray-clock.md) and with [an inherited clock](bug-inherited-clock-rejection-refused.md).

**Cost.** None.

**Test.** `JobPreparerTest.discardsOldStrayClockAtEachResume`.
