# A savepoint that was read only in part was never collected

**Found by** the simulator, once new requests had changed the course of its seeds.

**How it showed.** A new leader's read of a savepoint timed out, and the operator then deleted the savepoint. Six of its objects stayed through all later sweeps.

**Cause.** `SavepointReferences` released its names only when a completely read savepoint had gone, but it also held the names of one whose read had failed.

**Fix.** It releases them when any savepoint has gone.

**Cost.** None.

**Test.** `SavepointReferencesTest`.
