# One fenced broker stopped a cluster's Kafka output

**Found by** the independent check of client histories.

**Symptom.** One of three brokers lost its links to the others. Nothing was published for 90 s, until the cut ended, and the status blamed lost rows or a transaction that Kafka had not aborted.

**Cause, fix and cost.** They are those of [the deposed leader](bug-kafka-deposed-leader-stops-output.md). The recovery's `DescribeProducers` and the probe of a worker's reachability use the same routes.

**Test.** `FencedBrokerOutputTest.continuesInSessionThatHasRoutesToDeposedLeader`.
