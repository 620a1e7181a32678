# Kafka reader: memory bounded in bytes

## Problem

Each partition kept its open batch decompressed and two fetches queued. Valid input of 64 partitions, written with zstd and
`batch.size=900000`, exhausted a heap of 682 MB at every restart, with both readers. The stock consumer also keeps a whole response
for each paused partition, and bounds a poll by its record count only.

A plain semaphore deadlocks. A task stops reading a partition that is ahead in event time, and waits for one that has no memory.

## Options

1. **A fixed share for each partition**, with a window of the batch decompressed at a time. Not built: a batch is fetched and decompressed
   once for each window, so the cost grows with the partition count, and one large record still breaks the bound.
2. **Evicting the least recently used batch at once.** Not built: tasks read round-robin, so each read of 1,000 records would decompress a whole batch.
3. **Leases with a queue of waiters** (chosen). Read-ahead is a cache. A partition that is being read keeps its memory, the others
   report `FETCHING`, and a waiter evicts only leases that nobody has used between two of its own requests. A back-pressured task makes no
   requests, so it evicts nothing. Queued and decompressed batches have separate budgets, because one budget could fill with
   batches that have no room to be decompressed.

Memory is reserved after a response has arrived, not before the request. Thousands of idle partitions could not all reserve a fetch.
A batch that does not fit its array is counted to its end and decompressed again, so a lease never grows while it is held.

The consumer drops its buffers only for a partition that is unassigned, so a partition without a lease is unassigned, not paused.
A deserializer that throws ends a poll at a byte limit. The consumer's response in flight and its current record stay outside the budget.

## Measurements

The machine was shared, with a load average of 20 to 45 on 32 vCPUs.

`KafkaSourceMemoryTest`, heap of 96 MiB, one batch of 3 MB in each partition, every partition paused inside its batch. All four ran out of memory before.

| Seconds | direct | consumer |
| --- | --- | --- |
| 40 partitions, 1 reader (with loading, for direct) | 4.5 | 3.7 |
| 400 partitions, 40 readers (the same) | 17 | 37 |

`KafkaReaderBenchmark`, binary values, 20 million records a pass, alternating JVMs, CPU ns a record:

| | Before, pass 1 | After, pass 1 | Before, pass 4 | After, pass 4 |
| --- | --- | --- | --- | --- |
| direct, 4 partitions (3 runs) | 105-109 | 107-112 | 54-70 | 56-63 |
| direct, 32 partitions, with the launcher's `dontinline` flags (4 runs) | 125-134 | 135-148 | 60-68 | 60-67 |
| consumer, 4 and 32 partitions (1 run each) | 672, 663 | 706, 657 | 295, 341 | 315, 329 |

With 32 partitions the first three passes together take about 0.9 s more CPU. The task thread's time is the same, so it is probably compilation.

## Wrong guesses

- The consumer first took 113 s for the 400 partitions, and the leases were suspected. The test's batches compress to less than
  `fetch.min.bytes`, so each fetch waited 200 ms.
