# A job halted after retention, although nothing was committed

**Found by** the work on [the publication rule](kafka-publication-rule.md), and reproduced by the independent test of recovery.

**Symptom.** A job was killed between its rows and its commit record, and retention deleted the aborted rows. It halted, because it could not tell whether they had been committed.

**Cause.** The rule never took a missing commit record as evidence, since that record might have been lost.

**Fix.** `CommitLog.hasAllRecordsAfter` accepts that evidence if the commits topic was [synced](bug-K4-lost-marker-then-retention.md) at its last record and is now; each commit record says whether it was.
Besides, its leader epoch must still be that of the last record, or the next entry must be an abort marker.

Trusting every synced topic would be simpler, but would repeat rows after a disk or an unclean election has lost the record. So the job still halts if the leader has changed and no such marker exists,
as with `--kafka-writer producer`, whose transaction reaches the commits topic only with its record. It also halts at an output's first checkpoint.

A continuation in another cluster is refused once the last rows have expired (`kafka/continuation-refused-after-retention`): only the lost job record knew that they were published. Two marks were weighed, and neither was built.
A further commit marker at a session's end would delay each stop and shift the commits topic's offsets. An object in the snapshot store would do, if the leader wrote it before it confirms a stop.

**Cost.** The field `synced` in each commit record, and up to three requests in a session that follows an aborted transaction.

**Tests.** `PublicationVisibilityTest.rewritesDeletedRowsOfTransactionWithoutCommitRecord` and `trustsOnlySyncedCommitsTopicAfterBrokerRestart`.
