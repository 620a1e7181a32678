# Backups were confirmed below a bare mount point

**Found by** an independent test of backups.

**How it showed.** `backup/unmounted-target-confirms-backups`. A test of the first fix found the same with another `--name`.

**Cause.** Each backup created a missing directory.

**Fix.** The job's record lists the targets and stores that have had a backup, and those are never created again. The first fix knew only the pair of store and name.
Before a job's first backup there, nothing tells an unmounted directory from a new one. A record of an earlier release knows only its schedule's target.

**Cost.** One write of the record for each backup. A directory that was deleted on purpose must be created by hand, as the refusal says.

**Test.** `BackupTest.neverCreatesADirectoryAgainThatHadABackup`.
