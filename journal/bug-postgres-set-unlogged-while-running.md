# A table that became unlogged under a running job lost its rows

Found by the independent test of suspected losses.

**How it showed.** The job published into a table after `SET UNLOGGED`. A server crash emptied it, and the halt said only that a crash would do so.

**Cause.** The check ran only when a session opened.

**Fix.** Each transaction checks all of the job's tables, their partitions and Weir's own two tables just before its commit. The halt says that published rows are lost if the server has crashed since. Weir cannot tell that itself, because users may delete consumed rows.

**Rejected.** Checking at the start of the transaction, with the columns: `ATTACH PARTITION` does not wait for the lock on the parent.

**Cost.** One more statement before each commit.

**Test.** `PostgresTableChangeTest`: `haltsBeforeCommitIntoChangedTable` and `haltsOnUnloggedPartitionAttachedDuringTransaction`.
