# The rollback of a job from a savepoint skipped the records of an unread source

**Found by** the independent test of the operator's tools. No release had it.

**How it showed.** A job started from a savepoint without an unread Kafka source with `start=latest`, and halted before its first checkpoint. After a resume of the savepoint's version, 3 of 6 rows were never published.

**Cause.** The [fix for a rollback](bug-rollback-skips-quiet-source.md) offers the last checkpoint's positions. For such a job, `ForkBaseline` took them from the restore point that the failed version had written.

**Fix.** An unread source's positions come from the savepoint, unless the job replaced its input.

**Cost.** None. The rollback needs the savepoint in the store, as it did before.

**Test.** `JobVersionTest.restoresThePositionsOfAnUnreadSourceInTheRollbackOfAFork`.
