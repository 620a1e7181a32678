# A moved cluster directory with an external ZooKeeper did not start

Found by the independent test of the operator's tools.

**How it showed.** A cluster with `--zookeeper` and the default store was stopped and moved. Its start exited with 1, and with 3 if `--snapshots` named the new path.

**Cause.** For an external ZooKeeper, `ClusterRelocation.resolveSnapshots` returned the saved location without a check.

**Fix.** The store has moved if the saved location has no marker and the directory's own store has one. The start then records the new location in ZooKeeper. An outdated copy has the same marker,
so the start is refused if the store lacks a manifest that a job record names, or if ZooKeeper names a third location.

**Considered.** Refusing a copy whose original still exists. It shares both the metadata and the store, so it is the same cluster, and the usual fencing covers its processes.

**Cost.** The first start after a move opens ZooKeeper once more.

**Test.** `SnapshotDirectoryTest.externalZooKeeperFollowsMovedStoreButNoCopy`.
