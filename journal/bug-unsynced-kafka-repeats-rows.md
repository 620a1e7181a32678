# With default flags, a power loss of unsynced Kafka repeated rows

**Found by** an independent test of default settings.

**How it showed.** Three brokers refused `flush.messages=1`, and lost power after a commit that the leader had not recorded. 201 rows became visible instead of 101 (`defaults/unsynced-kafka-repeats-rows`).

**Cause.** `--kafka-sync auto` only warned. The power loss took the rows together with all evidence of them.

**Fix.** The default is `on`. The refusal names `--kafka-sync auto`, which accepts the risk. A job of an earlier release with such topics halts when its first session opens, which is at the start of the new release.
An open session also reads the setting again every 3 s, so its removal opens a new session, which sets it or halts.

**Rejected.** Detection cannot be complete. A commit and the record of it in ZooKeeper are two steps, and after a loss between them, Kafka's logs equal those of a job that died just before its commit.
A record before each commit only turns that into "unknown", which would halt the job after ordinary failures of a worker and a broker. The same holds if all replicas lose their disks' newest data, which guarantees.md excludes.

**Cost.** Services that refuse the setting need the flag. One `DescribeConfigs` in 3 s precedes a transaction, unless [a commit has renewed the check](steady-publication.md#changes).

**Test.** `TopicPolicyTest.reliesOnReplicationOnlyIfTheFlagAllowsIt`, and `KafkaSinkTest.noticesRemovalOfFlushSettingWhileSessionIsOpen`.
