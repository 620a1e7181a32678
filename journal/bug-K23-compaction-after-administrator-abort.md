# A job halts after compaction has removed rows that an administrator aborted

Status: open, because the right result cannot be known.

**Found by** the work on [the publication rule](kafka-publication-rule.md).

**Symptom.** An administrator aborts one partition of a transaction that then commits, and compaction removes its `n` rows and both markers before the job returns. The job halts, where `4bcc293` wrote the rows again.

**Why no fix is possible.** A second history leaves the same `n + 2` missing offsets, the same commit record and the same transaction state: the rows are committed and read, and another producer's tombstone for their key expires with them.
Writing the rows is right in the first history. In the second it repeats them and restores a deleted key, which `4bcc293` did. The job is down during both, so it can have recorded nothing that differs.

No row is lost or wrong. The halt names `--accept-repeated-rows`, with which the administrator, who knows the history, continues the job.

**Test.** `PublicationEvidenceTest.haltsAfterCompactionHasRemovedRowsThatAnAdministratorAborted` shows the halt and the continuation.
