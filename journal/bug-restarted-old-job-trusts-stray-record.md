# A job that ran through the cluster's upgrade trusted a stray first record

**Found by** the independent test of [the fix for old first records](bug-old-checkpoint-hides-stray-first-record.md).

**How it showed.** A cluster of 6e56040 was stopped and started with the new build. Its running job did not halt, and lost both alarms.

**Cause.** Only a preparation finds old first records, and a recovery has none.

**Fix.** The first input check requests a preparation if a source may hide such a record.

**Cost.** Such a job restarts once, and its history gives a new partition as the cause.

**Test.** `SavedClocksTest.findsOldFirstRecordInARecovery`.
