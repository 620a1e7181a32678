# An erasure did not list the copies in progress

**Found by** independent tests of backups, and of a record of requests under faults.

**How it showed.** `backup/erase-omits-running-backup`, `record/erasure-omits-copies-in-progress`: a backup and a savepoint with the key were confirmed after an erasure that had listed none.

**Cause.** `JobErasures` read only the record and the complete backups, and of other jobs only those that share a savepoint.

**Fix.** It adds the pending copies of `RetainedCheckpoints`, which it reads before it lists the targets, and every job of the cluster that descends from earlier state.

**Cost.** None.

**Test.** `CompleteErasureTest.listsTheForksOfForksAndASavepointInProgress`.
