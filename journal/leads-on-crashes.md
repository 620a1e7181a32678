# Leads on crashes and hangs

The independent tests suspected these. Each finding is from reading the code; none was reproduced on real processes.

| Lead | Finding |
| --- | --- |
| `WriteShards` above 32 MiB | It is [compressed, and above 64 MiB halts only its job](bug-large-message-kills-coordinators.md). The checkpoint is saved by then, so a resume would have halted again. A writer now gets whole shards with at most 50,000 parts at a time (`ManyPartsTest`) |
| Counters that overflow | A store's snapshot sequence and ZooKeeper's version are 32-bit, and end after 2^31 steps: 6.8 years at ten a second. The store then throws, and the key accepts no write. Not changed |
| A thread for each tick on a hung mount | [At most 64 probes run at once](bug-leader-write-failure-no-takeover.md) |
| 1,270 threads under slow S3 reads | A worker runs at most 192 lookups. A restore read up to 32 objects ahead for each store, on a pool without a limit. All stores now share 256 (`RestoreCostTest`) |
| `RestoreRehearsal.loadSample` | It [ends at twice its intended size](bug-rescale-loads-large-key-into-memory.md) |
| `/health` | It builds the whole status in the leader's event loop without credentials, and returns none of it. Not changed |
| Copies of staged rows have no bound | They share the limit of staged output, but their indexes did not count, and exceed parts of a few rows. They count now (`StagedOutputTest`) |
| The collector's unapplied changes have no bound | They are the object names of the checkpoints that no sink has, so `--max-sink-backlog` bounds them, as it does a sweep's listing. Not changed |
| 420 stores in 128 MiB died after an outage of S3 | Not reproduced on real processes with an outage of 60 s, after which the job caught up. A longer one was not tried; [its known cause is fixed](bug-store-outage-fills-heap.md) |
| Iceberg maintenance through a REST catalog | No fault found: `RestCatalogTest` runs the contract's tests of expiry, compaction and abandoned files against SeaweedFS |
