# A missing table restarted the job without end

**Found by** the independent test of the stores. Only lookups read the table. The job restarted more than 300 times in two minutes, and saved a
checkpoint in between, which reset the count of failures.

**Cause.** The next attempt knew nothing of the missing table, so its snapshots kept referencing it.

**Fix.** The [suspect objects](bug-compaction-ignores-damaged-table.md) belong to the worker and outlive the attempt. No snapshot succeeds while it
references the table, so the job halts and names the object. There is no further cost.

**Test.** `LostTableTest.failsSnapshotOfTheNextAttemptAfterALookupHasMissedATable`.
