# A changed `max.message.bytes` halted a job whose rows were within the limit

**Found by** the independent test of outputs.

**Symptom.** After the limit was raised, a row below it halted the job with the old value. After it was lowered, a batch of small rows did.

**Cause.** A session read the limit once, and both refusals were halts.

**Fix.** Before a write halts, the writer reads the topics' settings again. If the limit or the recompression has changed, the transaction fails instead, and the next session builds its batches for the new values.

**Cost.** Such a change can repeat one transaction.

**Tests.** `WriteLimitTest.publishesRowAboveFormerMessageLimit` and `publishesRowsWhoseBatchExceedsNewMessageLimit`.
