# Two jobs got backups under one name, and one deleted the other's

**Found by** an independent test of backups.

**How it showed.** `backup/two-jobs-share-backup-name`: their first backups overlapped.

**Cause.** The job id was compared only at the start, and only with the latest manifest, if that was readable.

**Fix.** `BackupOwner` compares all manifests, at the start and before its own. Without any, a job uploads a marker and lists the markers again, so at most one of two continues.
The first fix uploaded the marker at the start. A test of it found that a failed first backup then reserved the name for ever.

**Cost.** The loser of a race learns it only after its copy. A kill between the marker and the manifest reserves the name.

**Test.** `BackupTest`: `givesANameToOnlyOneOfTwoJobsWhoseFirstBackupsOverlap`, `keepsTheNameOfAJobWhoseManifestsAreDamaged`, `failedFirstBackupReservesNoName`.
