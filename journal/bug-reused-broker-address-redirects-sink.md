# A Kafka sink moves to another cluster at a removed broker's address

**Found by** the independent test of remembered Kafka brokers.

**How it showed.** The sink wrote two records to the other cluster's transaction log, but no rows, and halted. 6e56040 waits.

**Cause.** `BrokerClient` asks remembered addresses, and accepts an answer with any cluster id.

**Open.** Untried: forgetting a discovered address that answers with another cluster id.

**Test.** The expected failure `kafka/reused-broker-address-redirects-sink`.
