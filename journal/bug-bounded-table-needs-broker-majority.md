# A bounded job with a Kafka table needed a majority of the brokers to resume

**Found by** the independent test of [the majority for added partitions](bug-fenced-broker-hides-added-partition.md), of which it was a regression.

**How it showed.** One of two brokers had none of the job's partitions and was unreachable. A finished `weir run --bounded` was repeated, and exited with 5.

**Cause.** A table's inner source is always unbounded, so it looked for added partitions, which the bounded table then discarded.

**Fix.** `KafkaSource` looks for added partitions only without `--bounded`, also for a table.

**Cost.** None.

**Test.** `FencedBrokerInputTest.storesNoOffsetAndReportsOutageWhileOnlyFencedBrokerAnswers`.
