# Two tests restarted processes so that damage would be noticed

**Found by** a review of the history. This check is by a developer who wrote none of the changes.

**Symptom.** a33c5ea restarted the workers in `ScriptedFaultTest.haltsOnDamagedStateAndResumesAfterRepair`, and 9cfc60e crashed the leader in
`RequestOutageTest.reportsGarbageCollectionFailureUntilItsCauseIsRemoved`.

**Cause.** Running processes trusted what they had in memory, so the restarts hid [a real bug](bug-K7-savepoint-after-store-loss.md).

**Fix and tests.** That bug is fixed, and both tests have their original steps again. The first runs with and without the restart.
The second expects "cannot be restored" instead of "store is growing", because [collection now continues](bug-K21-damaged-savepoint-stops-collection.md).
`GarbageCollectionTest` still asserts the former message.
