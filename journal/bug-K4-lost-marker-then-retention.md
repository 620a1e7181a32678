# A lost commit marker, and then retention, lost rows without a halt

**Found by** the work on [the publication rule](kafka-publication-rule.md), and reproduced by the independent test of leads.

**Symptom.** A power loss took one partition's commit marker and the coordinator's decision, so Kafka aborted rows that the job had recorded as published. Retention deleted them while the job was stopped. A consumer got 161 of 200 rows.

**Cause.** Weir synced only the topics that it created with one or two replicas. After retention, no log has evidence of such a loss.

**Fix.** All output topics get `flush.messages=1`: at their creation, and otherwise at each submission and recovery. If Kafka refuses the change, the job is refused or halts, with the setting to make.
Refusing every unsynced topic would have stopped each existing job with three replicas. Where a service forbids the setting, Weir [relies on replication](managed-kafka.md#refused-topic-settings).

The original reproduction truncates a marker whether or not the broker has synced it, which a power loss does not. An adapted copy truncates only what lies beyond the broker's recovery point.

**Cost.** Each replica syncs each batch and marker. A principal needs `AlterConfigs` on topics that lack the setting.

**Tests.** `KafkaSinkTest.syncsExistingTopicsAtSubmissionAndAfterRecovery`, `KafkaSinkFailoverTest.createsReplicatedTopicsThatNeedTwoReplicas`.
