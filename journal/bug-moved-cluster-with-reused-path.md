# A moved cluster did not start while another had its former path

**Found by** the independent test of [the fix for moved clusters](bug-moved-cluster-with-external-zookeeper.md).

**How it showed.** The start exited with 1, and said that the store may have lost data.

**Cause.** Any marker at the former path counted as this cluster's.

**Fix.** Only the marker of the directory's own store counts.

**Cost.** None.

**Test.** `SnapshotDirectoryTest.externalZooKeeperFollowsMovedStoreButNoCopy`.
