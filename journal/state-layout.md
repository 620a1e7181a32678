# State: the layout of the store

All figures in the `state-*` entries come from one 32-vCPU virtual machine that other work kept at a load average of 20 to 115.
Repeated runs differ by up to a factor of two, so only large ratios and byte counts are reliable.

## Problem

The meter job changes nearly every key's 61 bytes in each interval, and keeps 3,360 old windows for each key that are rarely read. The
same store must also serve jobs that have no time locality and more state than memory.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| How many mechanisms? | One table format. A checkpoint's delta is already a sorted, indexed run, so evicting a clean row uploads nothing | Unsorted hot snapshots beside a separate LSM tree. That saves the sort, but evicted rows would be uploaded twice |
| Which run wins? | A sequence number in each entry, written only when it differs from the previous entry's | The order of runs, with history always below late updates. One late reading can close a window for one meter a checkpoint before all others, so the "base" can be newer than its "overlay" |
| How is the delta chain bounded? | Retirement: rewrite the few current rows of the oldest runs from memory. Compaction starts only at 8 runs | A full snapshot every N checkpoints, which rewrites a large, rarely changed state for nothing |
| Large maps | Linear hashing over ordinary rows; small maps stay in the key's row | One row for each entry. Iteration and clearing then need range scans and range tombstones in both tiers |
| Eviction | Append-only pages, reclaimed oldest first with a second chance | Size classes with free lists, which strand memory when values change size |
| Parallel uploads within a task | None | A thread may not wait for another job of the executor, so it would mostly repeat the unfinished part. Tasks upload in parallel anyway |

An 8-byte key is stored only as its hash, which is a bijection. A closed window then takes 13.5 bytes in the snapshot store
(1,188 million windows in 16.0 GB), with one reading in each.

## What was wrong at first

- **Whole-table indexes.** With 128 MiB of memory and 1.6 GB of runs, indexes and Bloom filters no longer fitted their cache, and each
  miss read several hundred KB. Tables are now indexed in sections of 128 blocks. Dense history keeps one index for each table, because there
  a miss is a remote request. The gain was not measured by itself.
- **Timers were never evicted.** A job with one timer for each key would have outgrown any budget. Timers beyond a horizon now stay in the runs.
- **Pages grew to a quarter of the table.** A scan of a large map then held 1.44 MiB on a budget of 1 MiB. A page is now at most a 32nd of the budget.
- **Each upload took up to 36 MiB of heap**, and each restore 45 MiB. Found by reading, not by a failure. The stores of a worker now divide a fixed amount.
- **A time map's index was not counted as changed memory**, so a backfill could push the hot rows out.

## Does the model test find faults?

Four faults were planted. The model test found three within three seeds each: tombstones dropped by every compaction, reserved names
missing from the root, and deleted timers returning after an eviction. It missed the fourth in 48 seeds: eviction starting while
an upload holds the only tombstone. `StoreFaultTest` now has that case.
