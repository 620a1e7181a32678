# The producer writer never published a checkpoint that Kafka accepted slowly

**Found by** the independent test of outputs.

**Symptom.** Under a quota of 200 kB/s, each attempt at a checkpoint of 16 MB ended with "no progress for 30 s", although the broker acknowledged batches all the time.

**Cause.** The writer gave a whole shard to the producer, and then waited 30 s in total. `delivery.timeout.ms` also counted from the send.

**Fix.** The 30 s count from the last completed record, without the time for which a broker throttles the producer. The [unacknowledged records are bounded](bug-kafka-producer-writer-out-of-memory.md), and the delivery timeout is that of the transaction.

**Cost.** None beyond that bound.

**Test.** `WriteLimitTest.producerPublishesCheckpointThatTakesLongerThanItsTimeout`.
