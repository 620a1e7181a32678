# A new process pinned another Kafka cluster at a retired address

**Found by** reading the code of [the pinned cluster id](managed-kafka.md#one-view-of-a-cluster).

**How it showed.** With another cluster at the first address of `--output`, a new process found no commit record, and kept to that cluster although the job's own brokers answered.

**Cause.** A sink has no saved cluster id, so it pinned the first answer.

**Fix.** With several addresses, `ClusterSearch` pins the first cluster that has the commits topic, and is repeated until one has.

**Rejected.** A saved id would need a rule for the documented move of an output to another cluster. The commit record already tells whether an output is the job's.

**Cost.** One more connection in each process. If both clusters have the prefix, or only the other one answers, the output check refuses or halts the job, as before.

**Test.** `KafkaSinkTest.newProcessFindsItsClusterBehindAnAddressOfAnother`.
