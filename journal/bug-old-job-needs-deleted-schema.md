# A job of 6e56040 needed the schema of published records

**Found by** the independent test of [the fix for old first records](bug-old-checkpoint-hides-stray-first-record.md), which caused it.

**How it showed.** The registry had deleted the schema of a partition's first records. The resume exited with 5.

**Cause.** `FirstRecordSearch` took every `IOException` for an outage.

**Fix.** It gives the search up if the source is reachable, and treats the remaining partitions like those whose records are deleted.

**Cost.** An outage that ends between the read and that check has the same effect.

**Test.** `JobPreparerTest.readsOldPartitionAgainToFindItsOnlyClockValue`.
