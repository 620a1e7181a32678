# An intact compacted table halted as truncated

**Found by** the independent test of Kafka input.

**How it showed.** The last batch that a table had read was compacted, and the partition moved to a new replica. The resume halted with "Kafka has lost records".

**Cause.** A new replica learns epochs from the batches that it copies, so it lacked that batch's epoch. Every diverging epoch counted as a truncation.

**Fix.** If the leader answers with an earlier epoch that ends at or after the position, the reader fetches the first batch from the offset before the position. An earlier epoch there is a real divergence and halts. Otherwise the offsets were compacted, and the reader continues under the rule for gaps. Both readers use this rule. Accepting every such answer for a table was rejected, because it would hide a real divergence.

**Cost.** Two requests in that case. A divergence whose records were all compacted since cannot be told from it.

**Test.** `KafkaSourceFaultTest.continuesTableOnReplicaThatLacksCompactedEpoch`.
