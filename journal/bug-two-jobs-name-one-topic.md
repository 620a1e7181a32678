# Two jobs named one empty topic, and one halted

**Found by** an independent test of Kafka output.

**How it showed.** Both submissions were accepted, and the later writer halted (`kafka/two-jobs-name-one-topic`).

**Cause.** Only rows showed that a topic was in use.

**Fix.** A submission aborts an empty transaction in the topic's partition 0, with the id `weir-PREFIX#owner`. No consumer sees the marker, and `ListTransactions` maps its producer id to that prefix. Another prefix is refused.

**Rejected.** An aborted record is visible with Kafka's default isolation. A topic has no free-form settings. A consumer group's metadata needs a further ACL. The other job's commit records list the topic, but only after its first publication.

**Cost.** Eight requests at a submission with a named topic, whose partition 0 then starts at offset 1. The mark of a deleted job refuses another prefix until the topic is recreated, or its id expires after 7 days.
Simultaneous submissions, and principals that may not describe each other's ids, still get the halt.

**Test.** `PartialAbortTest.refusesEmptyTopicThatAnotherOutputHasNamed`.
