# A Kafka source halts when another cluster has a removed broker's address

**Found by** the independent test of remembered Kafka brokers.

**How it showed.** A broker's pause of 8 s halted the job, and the message blamed `--input`. 6e56040 does so only until it refreshes its brokers.

**Cause.** That of [the same fault in the sink](bug-reused-broker-address-redirects-sink.md).

**Fix.** The same. The source expects the cluster id of its saved positions.

**Test.** `kafka/reused-broker-address-halts-source`.
