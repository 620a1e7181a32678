# With several writers, a removed column changed within a checkpoint

**Found by** an independent test of sinks.

**How it showed.** `sinks/postgres-writers-removed-column-changes`: two reads at one checkpoint differed in hundreds of rows. After a change of the key, the view also showed unpublished values of the former key column.

**Cause.** The merge kept two versions of the stream's columns, but the view was that of an earlier stream.

**Fix.** The merge keeps two versions of each column that has them in the table. A view that selects no version of one of the stream's values is refused, and so is a view for an append stream (`sinks/postgres-writers-change-to-appends-halts`).

**Cost.** One more catalog query for each batch.

**Test.** `PostgresLayoutsTest.keepsLastValueOfRemovedColumn`, `hidesUnpublishedValueOfFormerKeyColumn`, `refusesChangeToAppends`.
