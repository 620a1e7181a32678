# Output did not resume after a broker outage while the bootstrap server was down

**Found by** the independent test of recent fixes.

**How it showed.** With `--kafka-reader consumer`, the leader was paused for 45 s. Afterwards, the status still said `Cannot check the input`.

**Cause.** Since `3bcf3d74`, a save needs a check for new partitions. That check knew other brokers only from `MetadataCache`, whose entries expire after 30 s.

**Fix.** `KafkaSource` keeps the brokers of its last discovery.

**Rejected.** A list without expiry for the whole process would give a job that resumes much later addresses that may belong to another cluster.

**Cost.** None known.

**Test.** `KafkaSourceFaultTest.followsNewLeaderAndWaitsForPartitionWithoutOne`.
