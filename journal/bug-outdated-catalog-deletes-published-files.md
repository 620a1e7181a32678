# A session on an outdated Iceberg catalog deleted published files

**Found by** an independent test of sinks.

**How it showed.** `sinks/iceberg-stale-catalog-deletes-published-files`: the catalog failed over to a standby without the last commits. The job halted, and after the return to the primary every scan failed.

**Cause.** A new session takes the directory `SESSION-LAST_CHECKPOINT` for abandoned. It deleted it in its constructor, before the engine had compared the last commit with the job's state.

**Fix.** Nothing is deleted before a session's first commit. An abandoned directory is deleted only once the job has recorded two later publications (`CommitState.listDeletableDirectories`).

**Rejected.** Deleting right after the comparison. A copy that lacks one commit passes it if the job had not recorded that commit, and the job can still return to the original.

**Cost.** A failed attempt's files stay for three more commits. A job that ends sooner leaves them as orphans.

**Test.** `ForeignChangeTest.keepsPublishedFilesOnOutdatedCatalog`.
