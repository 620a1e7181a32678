# The loss of an unfinished compaction's table halts the job

**Found by** the independent test of the fix for lost compaction tables.

**How it showed.** Without a local copy, output stopped for 60 s, and the job halted with the advice to restore a backup. A resume continued it with exact rows.

**Cause.** `SnapshotWriter` adopts a compaction before it verifies its tables.

**Open.** No fix was tried. The task should drop that compaction, or the attempt should restart.

**Test.** `stores/lost-compaction-output-halts-job` in `system-tests/known-issues`.
