# The loss of an unfinished compaction's table halted the job

**Found by** the independent test of the fix for lost compaction tables.

**How it showed.** Without a local copy, output stopped for 60 s, and the job halted with the advice to restore a backup. A resume continued it with exact rows.

**Cause.** `TableRepair` treated each lost table of a snapshot as a loss in the saved checkpoint.

**Fix.** One invariant covers all repairs: no checkpoint references a table that its worker knows to be lost, and the repair halts the job only for a table
that the saved checkpoint needs. If any other lost table has no local copy, the attempt fails at once, and the recovery computes its content again.

**Rejected.** Dropping the compaction would avoid the recovery. It does not cover a result that a spill has already adopted, or the tables of a spill.

**Cost.** One recovery, also if the store falsely reports such a table missing twice. Between a spill and the next checkpoint, the heap keeps the descriptions of replaced runs. No format has changed.

**Tests.** `SavedStateTest.recoversIfTableOfAnUnfinishedCompactionIsLostWithoutALocalCopy` and `LostTableTest.requiresOnlyARecoveryIfTheSavedCheckpointDoesNotNeedALostTable`.
They replace the expected failure `stores/lost-compaction-output-halts-job`, which passed on MinIO, as did its control.
