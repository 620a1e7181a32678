# A record that always throws restarted its job without end

**Found by** the independent test of the core.

**How it showed.** With a slow broker or a reference table, the job was in epoch 90 after 45 s, and never halted.

**Cause.** Every save cleared the failures and the backoff. The first checkpoint of a recovery may cover no record of the failing partition.

**Fix.** A failure carries its partition and offset, and is forgotten only when a saved checkpoint is beyond them (`FailurePoint`). One without a record, as in a timer, is forgotten when the watermark
has advanced, or [each partition that is not idle](bug-transient-callback-halts-busy-job.md). An idle job shows neither, so an attempt that has saved checkpoints for a minute also clears it. The backoff follows the same rule.

**Cost.** Three equal failures without a record now halt an idle job if less than a minute of checkpoints lies between them.

**Test.** `JobProgressTest.haltsAtThrowingRecordAlthoughAnotherPartitionAdvances`; `RestartPolicyTest`.
