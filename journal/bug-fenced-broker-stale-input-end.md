# A fenced broker decided where bounded input and a table end

**Found by** the independent check of recorded histories.

**How it showed.** The first listed broker lost its links to the others and still answered clients. A bounded job billed 500 of 1,000 confirmed readings, a table lacked a confirmed row, and both jobs exited with 0.

**Cause.** A new client took its metadata from the first bootstrap server. The fenced broker named itself as the leader and answered with its old end.

**Fix.** `MetadataLookup` asks all brokers and selects the response with the highest leader epochs. Every broker's metadata is a prefix of the controller's log, so no merge is needed.
Epochs restart with a recreated topic, so the broker that the fewest others omit decides on topic ids. An offset that is stored or that halts needs a confirmed look-up: the leader and the
brokers that answered must be a majority of each partition's in-sync replicas. A client that reaches only the fenced broker thus fails instead of trusting it. A table is loaded only at or after
the end that such a look-up found. The direct reader refreshes its metadata every 5 to 8 s while a partition is idle, on connections of its own.

Requiring all in-sync replicas was rejected, because one unreachable follower would then stop every submission. The majority is exact if `min.insync.replicas` is a majority and elections are clean.
A running reader that reaches only the fenced broker reports an outage after 15 s of unconfirmed look-ups, and its worker fails the probe that compares workers.

**Cost.** A look-up takes two round trips and a connection to every broker. A silent broker that is not fenced yet delays it by 250 ms, or by 1 s if a majority is missing. With two replicas, a first start or a table's load waits until Kafka has removed a failed follower.

**Test.** `FencedBrokerInputTest`: `takesBoundedEndFromCurrentLeader`, `loadsTableFromCurrentLeader`, `findsTopicsThatFencedBrokerDoesNotKnow` and `storesNoOffsetAndReportsOutageWhileOnlyFencedBrokerAnswers`.
