# A Kafka sink moves to another cluster at a removed broker's address

**Found by** the independent test of remembered Kafka brokers.

**How it showed.** The sink wrote two records to the other cluster's transaction log, but no rows, and halted. 6e56040 waits.

**Cause.** `BrokerClient` asked remembered addresses, and accepted an answer with any cluster id.

**Fix.** [A pinned cluster id](managed-kafka.md#one-view-of-a-cluster), which each connection must report before it carries a request.

**Tests.** `kafka/reused-broker-address-redirects-sink`, `ClusterViewTest`.
