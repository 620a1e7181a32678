# A batch with a corrupt length stalled its partition without a cause

**Found by** the independent test of Kafka input.

**How it showed.** Both readers stopped at 20 of 50 rows, and the status named only a backlog.

**Cause.** The broker returns no batch and no error for a batch that seems to extend past its segment.

**Fix.** The first partition with records in a response always gets a whole batch. If it gets none before its last stable offset, the direct reader reports an outage with the partition and offset. The consumer reader fetches the batch itself when it finds its consumer stalled. It is no halt, because a read from tiered storage can give the same answer, and the job continues by itself on an intact leader.

**Cost.** None.

**Test.** `KafkaSourceTest.reportsBatchWhoseLengthExceedsTheLog`.
