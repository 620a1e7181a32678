# Kafka requests never finished over a slow link

**Found by** the independent test of Kafka input, and by the search for other fixed timeouts.

**Symptom.** At 500 kbit/s, with batches of 0.9 MB, neither reader of a resumed job returned a record in 200 s. At 3 Mbit/s, the sink's recovery of a transaction in 16 partitions did not end in 150 s.
At 250 kbit/s, the producer writer did not publish 3 MB in 400 s.

**Cause.** A request had 8 or 10 s including its response, and a broker always returns one whole batch. The partial response was dropped and requested again.

**Fix.** `BrokerClient` has its own timeout in place of the library's. It restarts whenever bytes of a response arrive on the connection, for every request of the readers and the sink.
A metadata lookup waits for such responses too, and a fetch that is arriving is no outage.

The stock clients have no such timeout. The consumer's request timeout now doubles with its stall timeout, and the producer's timeouts double for each session that they end.

With the fix, the direct reader took 56 s, the consumer reader 128 s, the recovery 53 s and the producer 284 s, in one run each.

**Cost.** The stock clients first lose attempts of 15 s or 30 s and more. After such a doubling, that client notices a silent broker later.
A Schema Registry request, a login and a group's offset commit keep a fixed 10 s, since they are small.

**Tests.** `SlowLinkInputTest` and `SlowLinkOutputTest`, which wait for about 80 s each. The consumer's test fails if only its own change is reverted; on the earlier code, its 12 s are too short to fail.
