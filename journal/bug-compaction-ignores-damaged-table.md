# A compaction found a damaged table, and the job kept saving checkpoints

**Found by** the independent test of the stores. The worker logged the damage at each checkpoint, the status was healthy, and `weir stop` confirmed a
savepoint that could not be restored.

**Cause.** A compaction step retried every `IOException` without limit. Downloads hid the same exceptions.

**Fix.** `TableReader` reports each table that it finds missing or damaged to the worker's `SuspectObjects`, whoever reads it. The next snapshot that
still references the table reads it again, and [repairs it or fails](bug-K7-savepoint-after-store-loss.md). A table that was merely collected is no
longer referenced, and is ignored.

**Cost.** One read of a whole table after each report.

**Test.** `SavedStateTest.haltsWhenACompactionFindsADamagedTable`.
