# A fenced broker passed the check for added partitions

**Found by** reading the code after [an earlier fix](bug-recovery-misses-added-partition.md).

**How it showed.** Of two real brokers, one was fenced, the topic got a partition on the other, and that one was paused. `discoverPartitions` succeeded without the new partition.
A checkpoint could then save a watermark that makes the partition's records late. The late records were not measured in a job.

**Cause.** The check accepted the newest metadata of any brokers that answered.

**Fix.** For an unbounded source, the look-up fails unless a majority of the listed brokers answers, as it does before it concludes that a topic is missing.

**Rejected.** A majority of the in-sync replicas would not do: the fenced broker may be the only replica of the known partitions.

**Cost.** While no worker reaches a majority of the listed brokers, output whose watermark has advanced waits, and a resume or upgrade fails. With two brokers, that lasts until Kafka has noticed the failure of one.
Brokers answer from their own copy of the metadata, so a majority that is cut off from the controller needed [a further rule](bug-stale-broker-confirms-itself.md).

**Test.** `FencedBrokerInputTest.storesNoOffsetAndReportsOutageWhileOnlyFencedBrokerAnswers`.
