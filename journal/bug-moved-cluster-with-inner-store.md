# A moved cluster with a store of another name inside it did not start

**Found by** the independent test of the operator's tools.

**How it showed.** After `--snapshots DIR/store` and a move, the start failed and named the old path.

**Cause.** Only `DIR/snapshots` moved with the directory.

**Fix.** Any store inside the directory does.

**Cost.** None.

**Test.** `SnapshotDirectoryTest.movesStoreOfAnotherNameWithItsDirectory`.
