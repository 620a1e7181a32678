# A deposed Kafka leader that still answered stopped the output

**Found by** the independent test of outputs.

**Symptom.** The first broker of `--output` was cut off from its cluster, and still answered clients. Nothing was published for as long as that lasted, and the status said that a partition had 0 of the rows that it had accepted.

**Cause.** Each session took its metadata from the first bootstrap server. Writes timed out there and moved to the new leaders, but reads were answered at once from the old log.

**Fix.** `MetadataLookup` asks all brokers and takes the highest leader epochs. The sink's reads use its confirmed form, which needs a majority of each partition's in-sync replicas, and they send the leader's epoch.
A session looks its leaders up again before it judges an unexpected end offset, and each second while it waits for a marker. The stock producer starts from the brokers of that metadata, not from the configured ones.

**Cost.** A look-up takes one request to each broker, and up to 250 ms more while one is silent. An ordinary commit has none; with `--kafka-writer producer` it has one.
A worker that reaches only a minority of a partition's in-sync replicas can no longer open a session.

**Test.** `FencedBrokerOutputTest.continuesInSessionThatHasRoutesToDeposedLeader`.
