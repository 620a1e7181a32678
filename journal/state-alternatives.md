# State: three alternatives

See `state-layout.md` for the machine. Variants ran alternately, three times each.

## Copy at the barrier or copy-on-write

`benchmarks/state/run freeze` has both on a plain array of 96-byte rows, and checks each snapshot. A tenth of the records go to a
thousandth of the keys. Medians over 40 checkpoints, for each of three runs:

| Method | Pause at 187,500 keys, ms | Task ns/record | Pause at 3 million keys, ms | Task ns/record |
| --- | --- | --- | --- | --- |
| Copy dirty rows | 5.9, 6.7, 7.5 | 104, 145, 148 | 58, 62, 78 | 113, 122, 157 |
| Copy-on-write, row | 1.0, 1.2, 1.6 | 129, 142, 174 | 7.4, 8.0, 8.3 | 108, 147, 171 |
| Copy-on-write, 4 KiB | 0.2, 0.2, 0.3 | 81, 97, 114 | 0.5, 0.7, 1.1 | 100, 119, 140 |
| Copy-on-write, 64 KiB | 0.1, 0.2, 0.3 | 84, 85, 103 | 0.2, 0.4, 0.5 | 93, 95, 106 |

The guess was that copy-on-write would only move the pause to just after the barrier, because random updates soon touch every page.
It did not: the slowest batch after a barrier stayed under 7 ms, and the task did less work, because another core did most of the copying.

The first store copied at the barrier nonetheless; snapshot-pause.md says why it now copies rows on write. The reasoning was this. At the intended size of a task, 60,000 to 190,000 keys, a copy takes an eighth of the 50 ms
limit or less. It copies only changed rows, where pages would copy nearly the whole table once a tenth of its rows change. It needs no spare
core. And no other thread ever reads live rows, so they can be moved, evicted and freed without a protocol. The price is a pause above
50 ms once one task changes more than about a million rows. Time maps need neither method: the snapshot takes their whole table.

The real store froze 187,500 keys in a median of 8 to 15 ms, timers and retirement included.

## Lazy or eager restore

`benchmarks/state/run restore`: one task with 187,500 keys, 30 ms added to each request, 90 MB/s for each request. The eager variant
first downloads all objects on 8 threads. All variants returned the same values.

| Restore | 185 MB, ms | 1,781 MB, ms | Bytes read at 1,781 MB | Each of the first 256 late reads |
| --- | --- | --- | --- | --- |
| From local copies | 65, 153, 214 | 157, 165, 167 | The roots | 0.02 to 0.15 ms |
| Lazy | 332, 413, 441 | 367, 400, 414 | 17 MB in 9 requests | 1.02 to 1.25 requests |
| Eager | 661, 739, 747 | 3,414, 3,431, 3,518 | 1,781 MB | 0.02 to 0.04 ms |

Lazy is the only mode. Its time does not depend on the history, and the task overlaps its late reads; `state-scenarios.md` has that under load.

## This store or RocksDB

RocksDB 11.8.1 sits behind the same interface, with the same memory budget, Bloom filters, partitioned indexes, LZ4, no write-ahead log
and incremental checkpoints. In its favor, its timers and marks are unsaved heap sets. Its settings were not tuned further.

The meter job's accesses, 187,500 keys, 1% late, one timer for each 15 records, warm-up not yet complete; equal checksums:

    run access --store S --keys 187500 --records-per-checkpoint 1000000 --records-per-window 15 \
      --late-per-mille 10 --checkpoints 4 --warmup-checkpoints 3 --memory-mib 512

| Store | Process CPU, ns/record | Median pause, ms | Uploaded bytes/record |
| --- | --- | --- | --- |
| This one | 765, 1,187, 1,190 | 8, 15, 15 | 10.4 |
| RocksDB | 16,429, 17,757, 18,164 | 215, 246, 270 | 24.8 |

A job on the engine with string keys, values of 20 to 400 bytes, no time locality and one key with 620,000 map entries. It has 643 MiB of live data
on 128 MiB of memory and 4 tasks; all 10 million rows were checked in each run. Both stores' files were in the page cache.

    run job --store S --memory-mib 128

| Store | Records/s | CPU µs/record | Snapshot, MB | Checkpoints |
| --- | --- | --- | --- | --- |
| This one | 61,781, 84,860, 148,260 | 13.0, 14.4, 15.5 | 1,337 to 1,493 | 73 to 78 |
| RocksDB | 38,688, 49,899, 49,910 | 36.7, 36.8, 42.9 | 833 to 880 | 20 to 26 |

RocksDB wins on bytes. With one task it uploaded 380 bytes for each record and this store 880, and its snapshot is two fifths smaller.
It spills to local disk and uploads only the files that exist at a checkpoint. This store spills by taking a checkpoint, and uploads
every compaction.
