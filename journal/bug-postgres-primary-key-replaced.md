# A primary key that was replaced under a running job repeated upsert rows

Found by the independent test of the connectors.

**How it showed.** After the key became `(id, weir_checkpoint)` under its old name, 100 keys had 200 rows.

**Cause.** See [the altered column](bug-postgres-column-altered-while-running.md).

**Fix.** Each transaction checks the key's columns.

**Cost.** See there.

**Test.** `PostgresTableChangeTest.haltsBeforeCommitIntoChangedTable`.
