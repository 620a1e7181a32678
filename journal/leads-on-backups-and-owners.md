# Leads on backups and the owners of stored objects

All came from a reading of the code, the last three by an independent test of backups.

| Lead | Outcome |
| --- | --- |
| `SinkPublisher.checkEpoch` compares no job id | Fixed: a deleted job's publisher is fenced. `JobDeletionTest.fencesPublisherOfDeletedJobWhoseSuccessorHasTheSameEpoch` |
| Two finishing builds of an import delete each other's tables | Possible if both have built one range. Each cleanup keeps the manifest that was stored first, so that one is whole; a start and a cleanup now use only whole ones. `ContinuationTest.startsFromTheManifestOfAnImportWhoseTablesARivalBuildHasLeft` builds that state; the race itself was not reproduced |
| A restore drops rejections on the original topic | Fixed: one of an unread record stays, because the record may violate no limit. On a mirror it is refused, which has no test. `BackupTest.restoresOnlyTheRejectionsOfUnreadRecords` |
| The default `--keep 3` deletes a schedule's backups | Fixed: the default is the schedule's count. `ClusterCommandTest.omittedFlagsKeepTheBackupsOfASchedule` |
| `weir schedule` without `--backup-to` ends the backups | Fixed: it keeps the target. Same test |
| A stop that reuses the `request_id` of a rescale does nothing | No bug: the API requires a unique id, and the commands create one |
| A relative `weir restore --output` resolves against the first site's directory | Open, by reading. A job resolves all flags against one directory, and only an existing file is refused |
