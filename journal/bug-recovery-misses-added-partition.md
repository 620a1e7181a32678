# A recovery saved its backlog before it looked for added partitions

**Found by** the independent test of Kafka input.

**How it showed.** A topic got a partition at the start of 40 s without a worker. With an allowed delay of 15 s, 241 of its 400 on-time events were late; without the fault, none were.
The simulator showed the same for a loss of the coordinators, a restart or pause of all processes, short attempts, an outage of the source or the sink, and a table's load.

**Cause.** An attempt looked for partitions only after each 5 s of running, and no checkpoint waited for that. The partition then joined at the watermark of the saved backlog.

**Fix.** An acknowledgement tells when each source's watermark last advanced. The leader saves the checkpoint only if a check of that source, requested in this attempt and at most 7 s before
that time, has found no new partition (`InputCheck`). A table load ends only after a check. The first check overlaps the restore, sources are checked separately,
and a waiting checkpoint asks the workers in turn. A Kafka check also asks the brokers that the process has seen in the last 30 s, so it needs no bootstrap server.

**Rejected.** One check for each attempt would miss a pause or an outage of the source. A limit on the age of the check at the save would let an unreachable source block all output.

**Cost.** If a source delivers records while no worker can check it, output waits, and the status says so. Three messages have changed; no stored format has.
A Kafka check also needs [a majority of the brokers](bug-fenced-broker-hides-added-partition.md).

**Tests.** `AddedPartitionTest`, and `KafkaSourceFaultTest.followsNewLeaderAndWaitsForPartitionWithoutOne`.
`PartialCutTest.readsNewPartitionAfterCutOfPrimaryThatReadsNone` failed with the first version of the fix, in which the restart for a new partition replaced the cause of an open recovery.
