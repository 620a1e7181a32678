# Under a quota, the consumer reader never passed a transaction marker

**Found by** the independent test of Kafka input.

**How it showed.** No row of 16,000 was read in 140 s.

**Cause.** The consumer's fetch used the quota up, so the second fetch that checks a gap was throttled. The reader then dropped the records, and the consumer fetched them again first.

**Fix.** The second fetch waits out the throttle while the records are held. Once throttled, it asks for a single batch. With the wait alone, the reproduction took 114 s, because all data was fetched twice.

**Cost.** After a throttle, one request for each marker or aborted batch.

**Test.** `KafkaSourceTest.passesTransactionMarkerUnderQuota`.
