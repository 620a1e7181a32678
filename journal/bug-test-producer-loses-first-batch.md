# A fault test waited for records that its own producer had lost

**Found by** the CI.

**Symptom.** `KafkaInputTest.ratesReadingsWithCompactedTablesThroughWorkerLossAndRescale` timed out, because the job's offsets never added up to the number of records sent.

**Cause.** The test's producer had several requests in flight to a new topic. The broker refused the first batch of `readings-0` with `NOT_LEADER_OR_FOLLOWER`, and all 122 retries with `OUT_OF_ORDER_SEQUENCE_NUMBER`,
as it does once it has accepted a later batch (KAFKA-15591). The batch expired after two minutes, before the job was submitted, and the test had not checked its sends.

**Fix.** The fault tests' producers for new topics have one request in flight, as the load generator has. The test checks every send before it waits for the job.

**Attempts that failed.** The reread of tables was suspected first, because it was new.

**Cost.** None.

**Tests.** The same test, with the same records, faults and limits.
