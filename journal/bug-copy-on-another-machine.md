# A copy of a cluster on another machine took the original's store over

**Found by** the developers, as the rest of [an earlier fix](bug-copied-cluster-shares-snapshots.md). Fixed for copies of a cluster directory's files; open for other copies of the metadata.

**How it showed.** A copy of a stopped cluster's directory started at the original's path, with the same external store. Its collector could then delete the original's objects.

**Cause.** A copy was recognized only by finding its original at the recorded path, or a later manifest in the store.

**Fix.** If the store is outside the directory, or behind a link or mount point, `weir cluster start` creates `zookeeper/identity` (`MetadataIdentity`). It holds a hash of that file's inode number and creation time,
and of `/etc/machine-id`. A start with another hash is refused before any process starts. A rename keeps the hash.

**Cost.** A restored backup, or a move to another file system or machine, looks like a copy, and needs the operator to delete that file. So does each start on a file system without stable inode numbers.

**Tests.** `SnapshotDirectoryTest.refusesCopyAtThePathOfAnUnreachableOriginal`.

## Still open

These copies are not recognized while the original has published nothing since: one of an external ZooKeeper's data, a disk image with the same machine id, and one made before the directory's first start with this fix.
The same holds for a copy of a running job whose latest checkpoint is a savepoint, given a copy of its output. `docs/guarantees.md` states this as an assumption.

**No complete fix exists.** Stop a cluster, and start it again, either on its own ZooKeeper data or on an exact copy. The processes read the same bytes from both stores in either case, so they act alike.
In the first case they must delete old checkpoints and a deleted savepoint; in the second, those are the original's. An owner object or a lease in the store does not help, because the stopped original writes nothing.
Only a fact that the copy does not preserve can tell the cases apart.

**Considered.** The addresses of an external ensemble are such a fact only sometimes. A copy can have the same ones, on loopback or in another network, and the original may change all of them,
so the check would miss copies and stop valid clusters. Keeping the checkpoint of each start forever would grow the store without a bound. It is now [kept for three days](cold-starts.md).
