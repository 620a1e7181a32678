# A combined commit spanned a backup's checkpoint

**Found by** an independent check of recorded requests.

**How it showed.** `record/combined-commit-spans-backup`: no column separated the rows that the restored job emits again, so the documented restore lost 3,972 of 4,642.

**Cause.** `BatchSelector` extended a range to the latest saved checkpoint. Only the collector knew the checkpoints of requests in progress.

**Fix.** `RetainedCheckpoints` has savepoints, shares and requests in progress, for the collector, the sinks and an erasure's report. A range ends at the first of them.
A request always takes the latest saved checkpoint or a savepoint, so no range that was selected earlier can span it, and the write of a range needs no second check.

**Cost.** One more commit for each savepoint or backup, in a sink that combines checkpoints.

**Test.** `SeveralSinksTest.endsCommitAtEachSavepointAndBackup`, which includes the savepoint of an upgrade.
