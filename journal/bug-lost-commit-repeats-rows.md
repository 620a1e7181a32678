# Kafka lost a whole commit, and its rows were written again unnoticed

**Found by** the work on [the publication rule](kafka-publication-rule.md).

**How it shows.** Kafka commits a checkpoint, a consumer reads it, and all replicas lose the commit before the job has recorded the publication. The job writes the rows again. That needs disks that lose synced data, or `--kafka-sync auto` or `off`.

**Cause.** The logs then equal those of a job that failed before its commit.

**Fix, in part.** A sink remembers the last commit that it has requested. Kafka had confirmed that commit record, so a later session that finds none, not even an aborted one, halts the job (`RequestedCommit`).
That covers a loss of Kafka alone, and costs no request. A resume writes the rows again.

**Not decidable.** Let Kafka lose only the commit markers and the coordinator's decision, and let the job be killed just after its commit. In a second history, it is killed just before it sends the commit.
Kafka's logs are equal in both, and so is anything that the job has saved before the commit. Only in the first has a consumer read the rows. Halting in both would stop jobs after ordinary kills. `kafka/lost-markers-repeat-rows` shows it.

**Rejected.** Saving the producer epoch in the job record before each commit extends the fix to a job that is killed too, and still misses lost markers. It adds a round trip to the leader and a synced ZooKeeper write to every publication, for a fault that the defaults exclude.

**Test.** `KafkaSinkPowerLossTest.haltsOnceIfKafkaLosesWholeCommitThatThisProcessHasRequested`.
