# The rollback of a job from a savepoint restarted a dropped function from zero

**Found by** an independent test of commands.

**How it showed.** All totals were wrong, with exit code 0 (`control/rollback-from-savepoint-loses-state`).

**Cause.** The job copies only the state that its first version keeps, so the previous version's function counted as new.

**Fix.** Until its first checkpoint, the manifest lists the dropped sources and functions, and a version that has one again is refused. The job has published nothing, so it can be deleted and submitted again. This also covers restores and imports, and does not depend on the parent's manifest.

**Cost.** That rollback takes two commands. Keeping the dropped state would need a second manifest that the collector and the shares know of.

**Test.** `CompleteUpsertTest.refusesRollbackOfCopyThatHasDroppedFunction`.
