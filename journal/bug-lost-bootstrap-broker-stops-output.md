# A running Kafka sink stopped while the broker in its location was down

**Found by** the independent test of the connectors. Also in `6e56040`.

**How it showed.** The only broker in `--output` was shut down. Publication continued on another broker until one checkpoint was larger than the earlier ones, and then stopped.

**Cause.** Each new client knew only the bootstrap servers. A larger checkpoint needs more clients, and so does a new session. The commits for the input option `group` had the same fault.

**Fix.** All clients of one source or sink share the brokers of their last metadata, in `KafkaLocation`, and ask them after the bootstrap servers. This replaces the
[list in `KafkaSource`](bug-expired-broker-list-stops-output.md). A secondary worker looks up the brokers at the start of every attempt, and no longer once in its process.

**Rejected.** A list for the whole process could give a much later job the addresses of another cluster. So a start or a recovery still needs a bootstrap server.

**Cost.** One metadata look-up in the background for each attempt on a secondary worker, and one for each commit to a group.

**Test.** `KafkaSinkFailoverTest.opensSessionsAndWritersWhileBootstrapServerIsDown` and `KafkaSourceFaultTest.followsNewLeaderAndWaitsForPartitionWithoutOne`.
