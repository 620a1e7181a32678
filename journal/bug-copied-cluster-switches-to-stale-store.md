# A copied cluster directory switched to a stale store after the upgrade

**Found by** the independent test of upgrades; a regression of [the fix for copies](bug-copied-cluster-shares-snapshots.md).

**Symptom.** A copy of a cluster directory had run under 6e56040, and so had saved checkpoint 14 in the store of its original. After the upgrade it used its
own `snapshots/`, which ended at checkpoint 4, and the job halted. A moved directory did not start at all if 6e56040 had once tried to start it, because that
attempt had created an empty store at the former path.

**Cause.** `ClusterRelocation` assumed that the store of a copy is as recent as its metadata, and that any directory at the former path is the store.

**Fix.** Before a directory with version 1 of `cluster.json` changes its store, `SnapshotImport` reads the job records. It copies the objects of each job whose
manifests are missing from the former store, the manifests last. If that store is absent, the start is refused and changes nothing. Only a directory with the
cluster's marker counts as its store.

**Considered.** Staying with the former store would let the original delete the copy's checkpoints again.

**Cost.** That one start opens ZooKeeper twice, and needs the time and the space for the copied objects.

**Tests.** `SnapshotDirectoryTest.copyWithVersionOneSettingsKeepsCheckpointsThatItSavedInTheOriginalStore` and
`movedClusterWithVersionOneSettingsIgnoresAnEmptyStoreAtItsFormerPath`.
