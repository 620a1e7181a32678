# A deposed leader that was alone in sync confirmed its own metadata

**Found by** an independent test of broker faults.

**How it showed.** Two of three brokers lost the controller, and the third lost it as they returned. A bounded job billed 500 of 1,000 confirmed readings and exited with 0 (`brokers/stale-broker-confirms-itself`).

**Cause.** `MetadataLookup` assumed that only an in-sync replica can succeed a leader, so the in-sync set `[1]` was its own majority. An eligible leader replica (KIP-966) can too. The look-up also did not wait for brokers that the stale response omitted.

**Fix.** A confirmed look-up also needs a majority of all replicas, or, for added partitions and missing topics, of the listed brokers and the topic's replicas. Counting every broker that was ever seen made each checkpoint need the controller once half were retired, as an independent test of this fix found. An unconfirmed one waits for every broker that it has asked.
Starts, ends, table loads, erasures, idleness and the sink all use that look-up.

**Rejected.** The majority alone stops every job whose topic has two replicas while one is down. So `ControllerCheck` can replace it: a broker forwards `DescribeQuorum` to the active controller, whose answer shows that the broker has its log.
The controller's refusal by an ACL proves the link too. A cluster without that API has no eligible leader replicas.

**Cost.** While most replicas of a partition are down, a look-up takes two more round trips and up to 50 ms, and fails if the controller is down too.

**Added partitions.** A majority of the brokers that was cut off from the controller still hid a partition on a broker that Weir could not reach, and halted a job that had already read it.
The conclusion that a topic or partition is absent now needs an answer from every listed broker and replica, or else the controller's confirmation. While one of them is silent, each such look-up takes two more round trips, and output waits if the controller is down too.

**Not decidable.** If every broker that Weir knows is cut off, and a new one joins and gets a partition, all answers equal those of a cluster whose controller is down (`kafka/cut-off-broker-hides-partition`).
Only waiting covers both, which would stop every job with event time in each outage of the controller, although its brokers work.

**Test.** `CutOffMajorityTest`, `FencedBrokerInputTest.storesNoOffsetAndReportsOutageWhileOnlyFencedBrokerAnswers`, and `KafkaSourceFaultTest.findsEndsOfLeaderWhoseOnlyFollowerIsDown`.
