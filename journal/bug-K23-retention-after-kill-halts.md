# A job halted after retention, although nothing was committed

**Found by** the work on [the publication rule](kafka-publication-rule.md), and reproduced by the independent test of recovery.

**Symptom.** A job was killed between its rows and its commit record, and retention deleted the aborted rows. It halted, because it could not tell whether they had been committed.

**Cause.** The rule never took a missing commit record as evidence, since that record might have been lost.

**Fix.** `CommitLog.hasAllRecordsAfter` accepts that evidence in two cases. The leader epoch of the commits topic is still that of the last record, so nothing was truncated.
Or the topic was [synced](bug-K4-lost-marker-then-retention.md) then and is now, and the next entry is an abort marker. Each commit record says whether the topics were synced.

Trusting every synced topic would be simpler, but would repeat rows after a disk or an unclean election has lost the record. So the job still halts if the leader has changed and no such marker exists,
as with `--kafka-writer producer`, whose transaction reaches the commits topic only with its record. It also halts at an output's first checkpoint.

**Cost.** The field `synced` in each commit record, and up to three requests in a session that follows an aborted transaction.

**Tests.** `PublicationVisibilityTest.rewritesDeletedRowsOfTransactionWithoutCommitRecord` and `trustsOnlySyncedCommitsTopicAfterBrokerRestart`.
