# `weir stop` after a failed upgrade overwrote the savepoint

**Found by** the independent test of the operator's tools. Version 2 dropped a state, was resumed from savepoint 4 and halted before its first
checkpoint. After `weir stop`, version 1 was refused from savepoint 4, which now had the shape of version 2.

**Cause.** A resume replaces the saved checkpoint by a restore point with the same number. On a job that was not running,
`CheckpointLog.withSavepoint` removed the savepoint with that number and added the restore point.

**Fix.** `withSavepoint` never replaces a savepoint. It costs nothing.

**Test.** `SavedStateTest.keepsSavepointWhenAnotherVersionStopsBeforeItsFirstCheckpoint`.
