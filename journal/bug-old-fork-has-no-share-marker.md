# A job that an earlier revision started from a savepoint had no share marker

**Found by** reading the code after [an earlier fix](bug-restored-metadata-deletes-shared-savepoint.md).

**How it showed.** On real processes, a second job started from a savepoint after a backup of ZooKeeper, and its marker was removed, since `6e56040` writes none.
After the restore, `weir savepoint --delete` deleted tables of the second job's checkpoint.

**Cause.** Only a submission stored a marker.

**Fix.** Each sweep of the first job stores the markers that the shares in its record lack. A new leader sweeps an ended job at once, and a running one after 15 s.

**Open.** If the backup is restored before this revision has swept with the metadata that has the share, nothing below the first job's prefix names the second job.
A fix would have to list the whole store, and read the manifests and roots of each unknown job, before any savepoint is released. That was not attempted.

**Cost.** Each sweep reads one job record for each share.

**Tests.** `SavepointShareTest.keepsSavepointOfForkThatRestoredMetadataLacks` with `NEXT_LEADER`. `system-tests/known-issues/stores/restored-metadata-lacks-old-fork` is expected to fail.
