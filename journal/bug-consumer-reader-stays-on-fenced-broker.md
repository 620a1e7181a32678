# The consumer reader stayed on a fenced broker

**Found by** the independent test of Kafka input.

**How it showed.** A record at the new leader was not read in 420 s, and the status showed no lag.

**Cause.** The fenced broker answered the consumer's fetches with no records and no error, and also the reader's probe of idle partitions.

**Fix.** The probe uses the look-up of [the stale input end](bug-fenced-broker-stale-input-end.md). When a broker that the consumer knows is no longer listed, the consumer is replaced by one that starts from the listed brokers.

**Cost.** The consumer is replaced whenever a broker leaves, and once at the start if the location does not have the advertised addresses.

**Test.** `FencedBrokerInputTest.movesRunningReadersToCurrentLeader`.
