# A bounded job with a Kafka table needs a majority of the brokers to resume

**Found by** the independent test of the fix named below.

**Promise.** O2. Regression of ec3538a8, whose journal and CHANGELOG.md entry limit the rule to unbounded sources.

**Trigger.** Of two brokers, one has none of the job's partitions and is unreachable. `weir run --bounded` finishes. The same command again waits 70 s and exits with 5. 6e56040 exits with 0 (`NEW_CHECKOUT=CHECKOUT`).

**Cause.** In KafkaSource's constructor, `isBounded` is false for each table, so `refreshTopic(..., !isBounded)` asks for the majority. KafkaTableSource.discoverPartitions then discards the result.

**Open. Untried:** Pass `!arguments.getBoolean("bounded")` as `needsAllPartitions`.

**Test.** The expected failure `kafka/bounded-table-needs-broker-majority`.
