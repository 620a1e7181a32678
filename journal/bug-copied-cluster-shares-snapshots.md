# A copy of a cluster directory deleted the original's checkpoints

**Found by** the independent test of the operator's tools. A started copy used the snapshots of the original directory, and its collector deleted 11
of their 22 objects. The original could not resume.

**Cause.** `cluster.json` and ZooKeeper had the absolute path of the default store. The collector assumed that a copy of a job's record cannot
publish, but a resume may name a copy of the output, and the deletion of a savepoint needs no output.

**Fix.** `cluster.json` records its directory. If the directory has another path, the default store follows it, and the processes record the new
location once they have found the cluster's marker there. A copy that would share a store with its original is refused (`ClusterRelocation`).

A copy on another machine, or a restored ZooKeeper, cannot see its original. So a resume, and each collection for a job that is not running, look for
a manifest that no attempt of the record can have stored (`ObjectAudit.findLaterManifest`). If there is one, the resume is refused and nothing is
deleted.

**Considered.** An owner object for each term does not show an original that stays in its term. The check for later manifests cannot apply to a
running job: the winner of two copies that write one output also sees the loser's manifests.

**Not covered.** A copy that starts before the original has saved again [needs another check](bug-copy-on-another-machine.md).

**Cost.** `cluster.json` has version 2. A resume lists the job's objects once.

**Tests.** `SnapshotDirectoryTest.copyOfClusterDirectoryUsesItsOwnSnapshots` and `refusesCopyThatSharesTheStoreAndNeverRecreatesAnAbsentStore`;
`SavedStateTest.copyOfMetadataDeletesNothingAfterTheOriginalHasContinued`.
