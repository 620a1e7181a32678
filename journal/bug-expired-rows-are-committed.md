# Rows that retention had deleted were committed as published

**Found by** an independent test of broker faults.

**How it showed.** A job was paused for 25 s during a publication, with `retention.ms=20000`. It then committed, and no consumer ever got the 100 bills (`brokers/expired-rows-are-committed`).

**Cause.** Kafka deletes beyond the last stable offset, and the check before a commit compared only end offsets.

**Fix.** That check also reads the start offsets, in the same round trip, and fails the transaction if one is past its first row. The next session writes the rows again.
If the commit ends over 1 s after the check, the session reads them once more, and halts the job if rows are gone: Kafka does not record whether it deleted them before or after the marker.

**After a failed session.** The first fix missed a session that fails between that check and a commit that Kafka completes later: the recovery found a commit marker after deleted rows, as after an ordinary expiry during a long stop.
The brokers' timestamps tell the two apart. A session now checks again after a slow write of its commit record, so the rows existed at most 1 s before that record. If a marker is over 1 s younger than the record, rows are gone, and the checkpoint is not recorded as published, the job halts (`SlowCommitCheck`).
That also halts a job that was killed in a slow commit and stays down past retention, whose rows consumers may have read. A continuation in another cluster is refused likewise, since the lost job record alone knew of the publication (`expired-rows-refuse-continuation`, a part of `kafka/continuation-refused-after-retention`). Both halts need `--accept-lost-rows`; before, any resume continued.

**Cost.** One more request to each broker for each commit, and one for each session.

**Test.** `KafkaSinkTest.commitsNoRowsThatKafkaHasDeleted`, `commitsNoRowsThatKafkaDeletesDuringSlowWriteOfCommitRecord` and `haltsIfKafkaDeletesRowsDuringSlowCommit`.
