# Bounding the heap in bytes

## The problem

The intake gate stops tasks when staged output reaches its limit, but only until the checkpoint is triggered. After the trigger a task must
process all that precedes the barrier, and fire every timer that is due at the barrier's watermark. One call may also emit any number of rows.
So one checkpoint's output had no bound, and a restart met the same burst again. Upsert rows were objects that counted as 80 bytes each.

`SmallHeapTest` emits 128 MB of rows that do not compress into a heap of 64 MB, from timers, records, sources and callbacks into appends,
upserts, shuffles and combiners. At 4bcc293 all eight of these cases ended with `OutOfMemoryError`.

## Options

| Part | Option | Result |
| --- | --- | --- |
| Output | Let the barrier carry a lower watermark, so that a burst spreads over checkpoints | Not built. The rows of a checkpoint would no longer follow from its offsets, and one call is still unbounded |
| | Spill to the local disk | Not built. Appended chunks must reach the snapshot store anyway, and a worker may have no disk |
| | Upload in the background, and stop the task between calls | Not built. One call that emits without returning needs a blocking path as well, so there would be two |
| | The emitting call uploads its own chunks, only above the limit | Chosen. The usual checkpoint makes the same requests as before. The cost is that a spilling task holds its thread during an upload, and during an outage of the store |
| Upserts | Estimate the size of the objects | Not built. It counts, but nothing can leave the heap |
| | Encode the columns into pages; spill runs sorted by key hash; merge 16 at a time | Chosen. The merge leaves one row for each key. Rows are decoded into one reused object for the sink's encoder, so no sink changed |
| Shuffle | Block the emitting call until credit arrives | Rejected by reading, for two deadlocks. The receiver may need the same thread. Or it waits for the next trigger, which waits for the snapshot that the blocked sender has not finished copying |
| | Queue batches beyond twice the largest window, spill the queue, and keep watermarks and the barrier behind it | Chosen |
| Combiner | Learn the record size from the bytes of the last flush | Rejected by reading: small records grow the table, and wide ones then fill it |
| | Encode a sample of the input with the shuffle's codec | Chosen. It needs a shuffle directly after the combiner, which windows always have |
| Timer lists | Evict later timers above a heap limit, and ask for a checkpoint when the changed ones take half of it | Built, and it still ran out of memory: after the trigger, 1,000 queued records registered 600,000 timers that could not be evicted |
| | Leave later timers out of the lists, and scan the native rows when the lists are empty | Chosen. It needs no checkpoint. Each refill scans all timers in memory, so firing far more timers than the lists hold is quadratic |

## Measurements

All ran on a machine that other builds overloaded, so the times are upper bounds.

- With `-Dweir.burstScale=10`, the eight cases publish 1.3 GB each through the same heap, in 27 to 144 s with the check of every row.
- `holdsManyPendingTimers` has 600,000 timers, and ran out of memory at 4bcc293. With 6 million, two of four runs in 64 MB still did, one finished in 53 s,
  and one was stopped after 40 s. The one failure that was traced was in `RowSorter`, which sorts a snapshot's changed rows on the heap. A run in 128 MB finished.
- The meter job on 6 million readings of 1 million meters, with a close and a 500 ms interval, alternately: 38.5, 36.8 and 35.9 CPU-seconds before, and
  38.4, 30.3 and 35.8 after. The runs wrote 4.0 to 5.4 million billing rows, so this shows only that there is no large cost.
- The simulator did not detect `spilled-upsert-stale` in 600 seeds, because its job hardly ever had one key in two runs. The job now emits a row for each
  payment that the callback replaces, and the mutation fails within 15 seeds.

## A mistake

The upsert table first compacted when its replaced rows exceeded half of its pages. Rows of 11 KB leave much of a page empty, so the table grew
to four times its live rows, and rows just above half a page would hardly ever have been compacted. It now compares with the bytes of all rows.

## Endless timers

With spilling, a timer that always registers its successor would fill the snapshot store at the end of bounded input. Whether a chain ends cannot
be known. Counting all timers that are registered after the end would halt large sliding windows, so the guard follows one key's chain and halts
after a million successors beyond the latest input time. With many endless keys, a million rows for each come first.

## Six million timers

`RowSorter` was the traced cause, and now sorts in native memory. That was not enough: a heap histogram showed 148,000 timer lists of five objects each. Their
estimate of 134 bytes ignored the launcher's object alignment of 64 bytes. With 320 bytes, the case passes in 64 MB.

## Changed state between a trigger and its barrier

After the trigger a task cannot wait for a checkpoint, so its changed rows had no bound. The meter job showed it with 100,000 meters, 96 rounds of
15 minutes and `--allowed-delay 25h`, which closes a day of windows at one watermark, as a returning partition does.

| Option | Result |
| --- | --- |
| Spill rows to the local disk | Not built. It needs a second kind of run, a worker may have no disk, and the rows must be uploaded anyway |
| Upload inside the call that changes the row | Not built. It would bound one call too, but a snapshot moves the rows that the call has selected |
| Take a snapshot that nobody acknowledges, between two calls | Chosen. It reuses the whole write path. The collector needed no change, because it learns each written name from the next acknowledgement |

A spill leaves the callback marks and the retention alone, so it changes no result. Its changes count against the job until the upload ends; otherwise
the other tasks would fill the same space again. The threshold is half of the budget, because the copy needs the other half. The gate stops intake at a
third, so a usual checkpoint does not reach it.

| Case, on a loaded machine | Peak resident size before | After |
| --- | --- | --- |
| The meter job above, with 256 MiB of heap and 128 MiB of state memory. The usage rows are identical | 1,538 MiB in 159 s | 634 MiB in 159 s |
| `StateSpillTest`: 512 MB of changes, with 128 MiB of heap and 32 MiB of state memory | 1,166 MiB | 347 MiB |
| The same with ten times the keys. It was stopped after 3.9 of about 5 GB, to save disk space | Not run | 439 MiB |

Nothing is collected before the checkpoint is published, so that run also held 7.4 GB of compaction output in the snapshot store.

The simulator's small budgets spill about 100 objects in each seed. It detects `spilled-state-same-name` in seed 0 and `spilled-state-collected` in seed 14.

## Timers beyond the lists

Each refill of the lists scanned all timers, which is quadratic. A sorted native copy was rejected by reading: a timer that is registered later makes
it stale, so some jobs would sort at each refill. The unlisted timers are now in a binary heap in native memory. An entry has the timestamp and the
key's hash, because rows move and a copy of the key would need its own garbage collection. Firing 3 million timers with 4 MiB of lists, on a loaded machine, took 14.9 s before and 4.4 s after.

Spilling alone hardly helped `SmallHeapTest`'s job with a budget of 256 MiB: its peak resident size was 609 MiB with 6 million timers and 891 MiB with 18 million.
A timer's row is so small that its index slot, heap entry and sort item matter, so changed timers now count twice. The peak is then 462 MiB with 6 million and 608 MiB with 18 million.
That growth is freed memory that the C library retains: with `MALLOC_MMAP_THRESHOLD_=1048576`, 18 million took 415 MiB. The launcher does not set it,
because its cost in page faults was not measured.

## Clearing a large map

`clearEntries` read each bucket, only to learn whether it needs a tombstone. It now writes the tombstone without the read. A generation number in
the bucket's key would take constant time, but changes the stored format, and compaction would have to read the key's row to drop old buckets.
With 5 million entries of 100 bytes and a snapshot store in memory, the call took 11.4 s and 129,544 reads before, and 1.9 s and 3 reads after.
It leaves 192 MiB of tombstones, whatever the budget.

## The sum of the limits

The meter job from Kafka to PostgreSQL at parallelism 3 ran out of a 96 MiB heap. A heap dump had 23 MB of staged output, 17 MB of table buffers, 16 MB of
the JVM's own objects, 5 MB each of batches and Kafka input, and 3 MB each of timer lists and row bit sets. The table buffers were sized from the state memory,
which is up to four times the heap. The peaks of all limits added up to about 2.5 heaps. `HeapBudget` now holds them all, and they add up to 95% of what
a reserve of 32 MiB leaves. The same job then finished twice, with at most 60 MiB live. The cost is that the limits of staged output and of a Kafka batch are halved.

## One huge compressed record

`KafkaConsumer` allocates a compressed record's declared size before any deserializer sees it. Fetching each batch first would double the traffic, and the consumer
could still read past the checked range. The library's batches accept a size limit that only the broker passes, so `DecompressionLimit` passes it through
private fields of the consumer. Every test of that reader fails if a new version of the library renames them.

## Still unbounded

- The manifest, by one entry for each shard of each output object.

