# A job that an earlier revision started from a savepoint had no share marker

**Found by** reading the code after [an earlier fix](bug-restored-metadata-deletes-shared-savepoint.md).

**How it showed.** On real processes, a second job started from a savepoint after a backup of ZooKeeper, and its marker was removed, since `6e56040` writes none.
After the restore, `weir savepoint --delete` deleted tables of the second job's checkpoint.

**Cause.** Only a submission stored a marker.

**Fix.** Each sweep of the first job stores the markers that the shares in its record lack. A new leader sweeps an ended job at once, and a running one after 15 s.

That missed a backup that was restored before such a sweep. So the deletion of a savepoint also lists the store, reads the checkpoints of each job that the metadata lacks, and stores a marker for one that uses the savepoint's objects.

**Cost.** Each sweep reads one job record for each share. `weir savepoint --delete` now needs the snapshot store, and lists all of its jobs.

**Tests.** `SavepointShareTest.keepsSavepointOfForkThatRestoredMetadataLacks` with `NEXT_LEADER` and `NONE`. The script that showed the bug passed on real processes.
