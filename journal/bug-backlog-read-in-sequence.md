# A sink's backlog was read one part at a time, and grew for ever

**Found by** an independent test at the limits: `limits/lagging-sink-never-catches-up` and `limits/iceberg-lag-grows-without-fault`.

**How it showed.** With 8 workers and a store that answered after 60 ms, each transaction of a returned sink was larger than the last. An Iceberg sink did the same without a fault, at 100 ms.

**Cause.** Each worker stages one part for each shard and checkpoint. Beyond the first 8 MiB, a writer read them in sequence, so a checkpoint cost workers times latency. A combination read ahead only within one shard, and 32 parts at most.

**Fix.** `PartReader` serves all writers and combinations. It runs up to 128 requests, across shards, within the size of one object for all threads. Parts that lie close in one object share a request, because 1,024 partitions would otherwise cost 1,024 requests for each checkpoint and writer.
Whether a part has a copy on the heap is decided when the window reaches it: new checkpoints evict exactly the copies that a long publication still needs.
The consumer waits through `Scheduler.awaitCompletion`, so the simulator now runs these reads in parallel too.

**Result.** The first case's backlog of 63 checkpoints ended 2.3 s after the sink returned, and the second's lag stayed at one commit interval plus 3 s. One run each.

At ten times the backlog, 1,486 checkpoints instead of 150 with distinct upsert keys, PostgreSQL caught up in 7.0 s instead of 1.2 s. The live heap of the leader was 19 MiB instead of 18, and that of a worker, whose copies fill their limit, 64 instead of 44. One run each, with a store in memory.

**Cost.** Up to 128 threads for each write that reads the store, and gaps of up to 32 KiB are transferred.

**Limit.** A writer reads at most 8 MiB, and at most 128 objects, in each latency of the store.

**Tests.** `BacklogTest` with `LATENCY` and `BANDWIDTH`, and `PartReaderTest`.
