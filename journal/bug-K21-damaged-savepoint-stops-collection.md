# One damaged savepoint stopped all garbage collection of its job

**Found by** the independent test of long runs; it was known as K21. After a change of leader, 306 objects remained of 300 checkpoints.

**Cause.** A collection failed unless it could read every savepoint.

**Fix.** An object is named for the first checkpoint that may reference it. While a savepoint is unreadable, the collector keeps all objects that are
named for it or earlier, and deletes the others (`SavepointReferences`). Each sweep also checks the savepoints' manifests and the presence of their
objects, and the status names one that cannot be restored.

**Cost.** One read for each savepoint in each sweep, and a sweep each minute while one is damaged.

**Test.** `SavedStateTest.collectsLaterObjectsAndReportsADamagedSavepoint`. `RequestOutageTest` now expects "cannot be restored" for "store is
growing", which is no longer true.
