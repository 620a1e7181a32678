# Removing orphan files during an interrupted commit halted the job

**Found by** the sink's author, as a [weakness of its protocol](iceberg-sink.md).

**How it showed.** A publisher failed after its decision, and another engine removed the files that no table had yet. The next session halted, although the snapshot store had the rows.

**Cause.** A decided publication could be completed only with its own files.

**Fix.** A session that finds a file missing leaves the decision pending, and reports the previous commit. The engine begins the same range again, since a range is fixed once its commit may have been tried. The new files replace the decision, and only the tables that lack the checkpoint get them.
Any other checkpoint, or one with another `checkpoint_id`, halts as before.

**Cost.** The files that were written again for the other tables are orphans. `model/iceberg.pml` has no loss of files, so it does not cover this path.

**Tests.** `JdbcCatalogTest.writesCheckpointAgainIfPendingFilesAreLost`, at each step of the commit, and `haltsIfPendingFileIsLostAndItsCheckpointIsNotWrittenAgain`, which replaces the test of the halt.
