# Constraints and policies acted on the order of the sink's writes

**Found by** independent tests of reports and of sinks.

**How it showed.** `reports/postgres-constraint-sees-reordered-changes`: `ON DELETE CASCADE` removed an unchanged row, and a unique index halted a valid checkpoint.
`sinks/postgres-row-security-skips-deletes`: without a `DELETE` policy, deleted keys kept their rows.

**Cause.** A transaction writes streams, keys and deletes in any order, so only its end is consistent. Nothing checked what else reacts to a write.

**Fix.** `TableConstraints` reads that in one query, at a transaction's start and before its commit. It defers the constraints that relate the job's rows, and refuses those that cannot be deferred or have an action.
Row-level security must provably show all rows to a stream's deletes. The table behind a view can have no trigger, rule, foreign key or further unique constraint, because it holds unpublished rows.

**Rejected.** `row_security=off`, which also fails if the policies permit everything. Deferring by name, which an independent retest halted with another table's constraint of that name. It also halted the first fix with the invalid index of `REINDEX CONCURRENTLY`, which is now ignored.
Ordering deletes after upserts, which cannot satisfy two keys that exchange a unique value.

**Cost.** Two catalog queries for each transaction. Some tables need one `ALTER TABLE`.

**Test.** `PostgresLayoutsTest` and `PostgresValuesTest`, which run with one writer and with four.
