# A hung backup directory ended all of a job's backups unnoticed

**Found by** an independent test of backups.

**How it showed.** A schedule to a hung mount made no backup for 75 s with `degraded=false`, and a backup to another directory did not return.

**Cause.** All backups shared one queue, and only a failure reached the status.

**Fix.** Each target has a queue. A backup without progress for a minute degrades the job; it is not aborted, since the blocked call cannot be.

**Cost.** A listing or an upload of over a minute also degrades the job.

**Test.** `BackupTest.reportsAHungBackupWhichBlocksNoOtherTarget`.
