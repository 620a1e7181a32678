# A job of 6e56040 halted at a late reading

**Found by** the independent test of [the search for old first records](bug-old-checkpoint-hides-stray-first-record.md), of which it was a regression.

**How it showed.** Retention had deleted a partition's 600 records, and another partition was idle. The first reading after the upgrade was 2 h late. The job halted, and named offset 0 with the clock of offset 599.

**Cause, fix and cost.** The same as for [the rejected valid readings](bug-old-range-rejects-valid-readings.md).

**Test.** `JobPreparerTest.marksLeadingOldPartitionOnlyIfItsSingleRecordIsRead` and the script `kafka/old-job-halts-at-late-reading`.
