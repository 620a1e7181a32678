# A missing table restarted the job without end

**Found by** the independent test of the stores. Only lookups read the table. The job restarted more than 300 times in two minutes, and saved a
checkpoint in between, which reset the count of failures.

**Cause.** The next attempt knew nothing of the missing table, so its snapshots kept referencing it. And each failure named its record, so few were
equal.

**Fix.** The [suspect objects](bug-compaction-ignores-damaged-table.md) belong to the worker and outlive the attempt, so no snapshot succeeds while it
references the table. That alone stopped the checkpoints, but the job had not halted after two minutes. A failure for a missing object now names only
the object, and the twelfth halts the job. There is no further cost.

**Tests.** `LostTableTest.failsSnapshotOfTheNextAttemptAfterALookupHasMissedATable` and `MissingObjectFailureTest`.
