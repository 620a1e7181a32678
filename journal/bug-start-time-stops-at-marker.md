# `start=TIME` started at a transaction marker

**Found by** the second independent test of Kafka input.

**How it showed.** On a transactional topic with event times, a job that should start at day 4 also billed the three days before.

**Cause.** The broker's search also matches markers, which have its own wall-clock time, and aborted records. The time was also rounded down to a millisecond.

**Fix.** `TimestampSearch` reads on from the broker's answer to the first committed record that is not before the time, or else to the last stable offset. The time is rounded up.

**Cost.** One fetch for each partition at the first start, and a scan of all batches between such a marker and the record.

**Test.** `KafkaInputOptionsTest.startsAtTheFirstCommittedRecordOfATime`.
