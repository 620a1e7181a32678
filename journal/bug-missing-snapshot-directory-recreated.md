# An unmounted snapshot directory was recreated and written to

**Found by** the independent test of the operator's tools. While the volume was absent, `weir state inspect` or a restarted worker created the
directory below the mount point. The job saved checkpoints there, and could not restore them after the mount.

**Cause.** Every process that opened a `DirectoryObjectStore` created its root and `.temporary`, whose absence was all that stopped a write.

**Fix.** Only the process that records the store in ZooKeeper creates it, and `weir run` only while it has no job. All others open an existing store.
Each write, listing and deletion checks the cluster's marker object, so a directory that something else has created counts as absent too.

**Cost.** Two `stat` calls for each write to a directory.

**Tests.** `DirectoryObjectStoreTest.existingStoreUsesOnlyTheDirectoryThatHasItsMarker`, and `SnapshotDirectoryTest` for a worker and for `weir run`.
