# Maintenance of an old partition stopped all PostgreSQL output

Found by the independent test of the output fixes.

**How it showed.** During `CREATE INDEX` on a partition to which the job wrote no row, there was no commit for 25 s.

**Cause.** Each transaction's `LOCK TABLE` locked every partition. So did `pg_partition_tree`, in a weaker mode, in the checks for unlogged tables and for triggers.

**Fix.** `LOCK TABLE ONLY`, because columns and the primary key change only through the parent. Both checks read `pg_inherits`, which locks no partition. The check for rows of another writer must read all partitions, so it runs only before the first commit.

**Cost.** None.

**Test.** `PostgresTableChangeTest.publishesWhileUnusedPartitionIsLocked`.
