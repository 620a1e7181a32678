# A rollback lost the start offsets of a version that had saved no checkpoint

**Found by** the independent test of the operator's tools. No release had it.

**How it showed.** A job with a second Kafka source with `start=latest` halted before its first checkpoint. The next version removed or relocated the source, and halted too. After a resume at the first location, 3 of 5 rows were never published.

**Cause.** The [fix for a rollback](bug-rollback-skips-quiet-source.md) recovered positions only from the last checkpoint. These existed only in the restore point, which the second version replaced.

**Fix.** A restore point keeps every list of positions that its version does not continue, with its location. `StartPositions` offers a source each of its lists, and lets it start anew only at a location that differs from all of theirs. This one rule replaces the separate ones for a rollback, a relocation and a [continuation](bug-continuation-mixes-relocated-source.md).

**Cost.** Manifest 5, which no release has, gains `replacedSources`. A further location no longer needs a checkpoint in between, unless an earlier location is unknown: its version's code cannot be loaded, or belongs to the job of a savepoint.

**Test.** `JobVersionTest.keepsTheStartPositionsOfEachLocationUntilACheckpoint`.
