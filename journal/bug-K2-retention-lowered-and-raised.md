# A table missed a delete, because clocks decided whether a gap was safe

Found by the independent tests of Kafka input and tables.

**How it showed.** While a job was stopped, an operator deleted a key, lowered `delete.retention.ms` until the tombstone was gone, and restored it. The job ran on with the deleted row.
Wrong clocks, and a leader change to a more compacted replica during a load, had the same effect. A job that was stopped for half of the retention halted, even if it had missed nothing.

**Cause.** A missing offset was skipped if the table had caught up within half of the retention that it had observed. Kafka leaves no trace of a removed tombstone, so no such time is a proof.

**Fix.** Every gap is treated as a possible tombstone. Before the streams start, the partition is reread, and the rows that the reread lacks are deleted.

- Each row has the generation of its partition, and a reread moves the rows that it sees to the next one. A broadcast table then deletes the others.
  No task can visit all its keys, so a keyed table hides them: the workers report the generations with the end of their load, and the leader sends them to all.
- A reread only confirms rows. One that applied them, as a plain second load would, could itself read a row and miss its tombstone, and so could every later one.
- That argument needs one replica. If the leader epoch has changed since the gap was seen, or is unknown after a restart, the partition is reread again. Tables ignore `client.rack` for the same reason.
- The table's own reader continues during a reread, so that compaction does not overtake it, and then reads to an end that was observed after the reread. A row that compaction removed for a later record thus returns before any lookup.
- A record with an invalid value confirms its key, because the earlier row must stay.
- A gap after the load fails the reader, and the next attempt loads. The saved offsets never move back.

**Cost.** The first load of a topic with gaps reads it twice and writes its rows twice, and so does a start after compaction has passed the saved position. A running job that falls behind compaction recovers once.
A stored row grows by 4 bytes after a reread, and a hidden row of a keyed table stays in state until its key changes. It also deleted expired rows, which was [a bug](bug-reread-deletes-expired-rows.md).
The position has version 2; a position of version 1 is trusted. The consumer reader fetches the batches around a table's gaps twice, to tell them from transaction markers.

**Tests.** `KafkaInputOptionsTest.rereadsTableThatHasMissedARemovedTombstone`, `KafkaTableReaderTest` for leader changes, and `TableLifecycleTest.deletesRowsThatRereadOfTheirPartitionLacks`.
They replace the tests of the window and of its halt. `FencedBrokerInputTest.rereadsTableThatIsBehindCurrentLeaderToItsEnd` replaces that of [the fenced broker](bug-fenced-broker-misses-delete.md).
