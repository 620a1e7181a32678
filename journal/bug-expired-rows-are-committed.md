# Rows that retention had deleted were committed as published

**Found by** an independent test of broker faults.

**How it showed.** A job was paused for 25 s during a publication, with `retention.ms=20000`. It then committed, and no consumer ever got the 100 bills (`brokers/expired-rows-are-committed`).

**Cause.** Kafka deletes beyond the last stable offset, and the check before a commit compared only end offsets.

**Fix.** That check also reads the start offsets, in the same round trip, and fails the transaction if one is past its first row. The next session writes the rows again.
If the commit ends over 1 s after the check, the session reads them once more, and halts the job if rows are gone: Kafka does not record whether it deleted them before or after the marker.

**Remains.** If the session also fails between that check and a commit that Kafka completes later, the recovery finds a commit marker after deleted rows. That equals the ordinary expiry of published rows during a long stop, so it continues.

**Cost.** One more request to each broker for each commit.

**Test.** `KafkaSinkTest.commitsNoRowsThatKafkaHasDeleted` and `haltsIfKafkaDeletesRowsDuringSlowCommit`.
