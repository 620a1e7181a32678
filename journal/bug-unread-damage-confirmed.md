# Savepoints, backups and restores were confirmed with damaged tables

**Found by** an independent test of the defaults.

**How it showed.** `defaults/large-savepoint-confirmed-with-damage` and `defaults/damaged-backup-copy-confirmed`: one byte changed, and not the object's size or time.

**Cause.** Above 256 MiB, and for each earlier copy in a backup, [a listing replaced the read](savepoint-verification.md). A restore and an import copied without reading.

**Fix.** Only a read confirms. Workers read every table for a savepoint or stop (`FullReads`), every copy for a backup, and the copied state before a submission is accepted (`Preparation`).
An upgrade of a large state keeps the listing, and its savepoint is unconfirmed until a read after the switch (`UnconfirmedSavepoints`). A start from it waits for that read.
A full read before the switch would have removed the listing and its mark, but would delay each urgent upgrade by the time below.

**Cost.** Each such command reads the whole state once. With 24 checks beside a job at 67 MB/s each, 2 TB take 21 minutes (calculated, not measured). A backup reads all of its copy from the second site each time.

**Test.** `IncrementalVerificationTest`: `refusesSavepointOfSilentDamageWithoutALocalCopy`, `repairsSilentDamageBeforeItConfirms`, `neverConfirmsUpgradeSavepointWithSilentDamage`, `acceptsTheCopyOfAnImportOnlyIfItIsIntact`. `BackupTest.replacesACopyThatIs`.
The tests that a savepoint skips verified tables now apply to an upgrade. `RereadScheduleTest` went with the weekly reread of backups.
