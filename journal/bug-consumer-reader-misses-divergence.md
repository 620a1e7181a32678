# The consumer reader continued on a log that had replaced its records

**Found by** the independent test of Kafka input.

**How it showed.** After two unclean elections, the output was a prefix of neither log.

**Cause.** `KafkaConsumer` compares only the end offset of the leader's answer with its position, not the epoch.

**Fix.** Before records are queued after a position of an earlier epoch than the leader's, `DivergenceCheck` asks for that epoch's end and compares both. A check at each change of the leader alone would miss records that the consumer had buffered from the old one.

**Cost.** One request for each partition and epoch that is read from an earlier leader.

**Test.** `KafkaSourceFaultTest.haltsOnLongerLogOfEarlierEpoch`.
