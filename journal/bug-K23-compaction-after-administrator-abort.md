# A job halts after compaction has removed rows that an administrator aborted

Status: fixed if the rows have enough distinct keys. Open otherwise, because the right result cannot be known.

**Found by** the work on [the publication rule](kafka-publication-rule.md).

**Symptom.** An administrator aborts one partition of a transaction that then commits, and compaction removes its `n` rows and their abort marker before the job returns. The job halted, where `4bcc293` wrote the rows again.

**Cause.** The rule assumed that one later record can make compaction remove all committed rows. It takes one for each distinct key.

**Fix.** If the verdict is unknown and retention has deleted nothing in the range, the rule computes how many keys the other offsets cannot have replaced. The sink gets the rows only after it has begun the transaction,
so `KeyCountCheck` counts their keys while one worker writes them. It commits if they suffice, and otherwise halts as before. The row count is no substitute, because several tasks may write one key.

**What stays open.** With too few keys, a second history leaves the same missing offsets, commit record and transaction state: the rows are committed and read, and another producer's tombstones for their keys expire with them.
Writing the rows is right in the first history. In the second it repeats them and restores deleted keys, which `4bcc293` did. The job is down during both, so it can have recorded nothing that differs.
No row is lost or wrong. The halt names `--accept-repeated-rows`, with which the administrator, who knows the history, continues the job. The job also halts if the proof needs more than 100,000 keys in one partition.

**Cost.** A halt after the count leaves one more aborted transaction.

**Tests.** `PublicationEvidenceTest.rewritesDistinctKeysThatAnAdministratorAbortedAndCompactionRemoved` has the former setup of `haltsAfterCompactionHasRemovedRowsThatAnAdministratorAborted`, which now has two rows of one key.
`repeatsNoRowsThatCompactionHasRemovedForRecordsOfAnotherProducer` removed 907 keys for one foreign record, which compaction cannot do. Its other producer now overwrites each key, and its assertions are unchanged.
`PublicationRuleTest` checks the key count against every short history. The known issue `kafka/compaction-after-administrator-abort` has one key and real compaction. Its control has 100 keys, and halted without the fix.
