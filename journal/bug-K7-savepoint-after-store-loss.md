# Savepoints were confirmed after the store had lost their objects

**Found by** the independent test of recovery; it was known as K7. The snapshot directory was replaced by a backup under a running job. The job
published 40 more checkpoints, `weir savepoint` and `weir stop` succeeded, and no new worker could restore them.

**Cause.** A root references older tables, and workers read their local copies. Nothing checked that the store still had them.

**Fix.** Before the leader saves a savepoint, or the first checkpoint after a resume, it reads the roots and compares their tables with a listing
(`SaveCheck`, `ObjectAudit`). The savepoint of a job that is not running gets the same check. Each sweep compares its listing with the referenced
names.

The leader sends the missing names to the workers. The next snapshot of each task reads those tables, uploads the local copy of a lost one under a new
name, and writes its root again (`TableRepair`). Without an intact copy the job halts and names the object. A checkpoint is never aborted, so a
savepoint that fails the check costs a recovery, and is then taken again.

**Not covered.** Damage that keeps a table's size needed [another fix](bug-damaged-table-in-savepoint.md). A table without a local copy is not rebuilt from rows in memory.

**Cost.** A savepoint, a stop, an upgrade and the first checkpoint after a resume wait for one listing and for one read of each task's root, in
sequence. That was not measured on a large cluster. Other checkpoints are unchanged.

**Tests.** `SavedStateTest` (`uploadsLostObjectsAgainFromLocalCopies` and the two refusals) and `LostTableTest.replacesDamagedObjectsByLocalCopies`.

Two tests that had been loosened are strict again. `ScriptedFaultTest` expects the halt at a damaged root without a restart of the workers, and no
longer accepts a job that continues from a root in memory. `RequestOutageTest` expects the report of a damaged savepoint without a change of leader.
