# With several writers, a new job kept an earlier job's rows

**Found by** an independent test of sinks.

**How it showed.** `sinks/postgres-writers-new-job-keeps-old-rows`: after `DROP TABLE weir_progress CASCADE`, a new job finished with exit code 0, and all keys showed the old job's values.

**Cause.** The check for rows read the view, which the `DROP` had removed. The merge then skipped each row with a higher checkpoint.

**Fix.** The check reads the table, for a new job and for an upsert stream that is new to the sink. The removal of unpublished versions halts at a published row of a later checkpoint.
It now runs in a session's first transaction, after the engine has compared the last commit with the job's state.

**Cost.** That scan no longer overlaps the first checkpoint after a recovery.

**Test.** `PostgresLayoutsTest.refusesRowsOfEarlierJob`, `acceptsOwnUnpublishedFirstCheckpoint`, `changesNoRowBeforeFirstTransaction`.
