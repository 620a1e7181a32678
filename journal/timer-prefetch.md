# Timers whose state is not in memory

**Problem.** In the [independent check](independent-check.md), two workers had 96 MiB of state memory. One checkpoint took 19.6 s,
and another had not ended after 34 s. Stack samples showed the task threads in single S3 reads, for a timer's row and for the next batch of timers.
Only records were prefetched. A blocked thread also stops the other tasks and jobs that share it.

**Decision.** Before each timer, the task asks the store whether that timer and its key's row are available without a remote read. If not, the store reads
the next batch of timers, or the rows of the next 1,024 due timers in 16 parallel jobs, and the task gives up its thread. Timers still fire in order,
so nothing overtakes anything. When all state is in memory, the cost is two field reads for each timer.

## Options

One task with 50,000 keys, 4 MiB of memory, no disk cache and 10 ms a read. Three runs each, alternating with the first row; the load average was 16.
The commands are `benchmarks/state/run timers --memory-mib 4 --keys 50000`, and the same with `--timestamps 50000 --watermark 1999`.

| Option | 50,000 timers at one timestamp | Requests | 2,000 timers at distinct timestamps | Requests |
| --- | --- | --- | --- | --- |
| Blocking reads | 15.0-15.5 s, all on the task thread | 1,448 | 19.6-20.1 s, all on the task thread | 1,903 |
| Rows of 128 timers | 5.7-5.8 s | 6,063-6,079 | 1.4 s | 1,860-1,864 |
| **Rows of up to 1,024 timers** | 2.1-2.3 s, of which 0.1-0.2 s on the task thread | 1,719-1,754 | 1.3 s, of which under 0.05 s | 1,850-1,854 |

- Timers of one timestamp come from the runs in hash order, so neighbors need the same block. With 128 timers in 16 jobs, four jobs read each block.
  Longer jobs removed most of that, without a table of reads in flight.
- **Failed: only filling the block cache**, as for records. It is safe by construction, but the cache has a 32nd of the budget. In the test it held 16 blocks,
  so each load evicted its own first block, and the task waited again and again. The load now returns the values. They are dropped if another snapshot
  was uploaded meanwhile, because a row that overrode them may then have been evicted; `TimerPrefetchTest` fails without that check.
- Rejected without building: a count of prefetched timers. Timers that delete other timers would make it too high, and the task would block again.
  Looking at the next timer is exact.

## Records

The second check found 13 of 3,984 samples of task threads in a record's read of a table index. A deferred record's load only filled the caches.
Its results now become rows at the next selection of a key, under the same rule for stale results. In `RecordPrefetchTest`, 500 deferred records made
976 remote reads on the task thread before, and none after. The check's samples were not repeated for this change alone.
Results above 2 KiB for one record are dropped, because a back-pressured task could hold those of 2,048 records on the heap.

With all state in memory, `benchmarks/state/run access` took 86, 99 and 97 ns a record before (5th percentile), and 90, 88 and 97 ns with this change and the
[reserved shares](blocked-jobs.md). Each pair ran at the same time, at a load average near 20.

## Left

A timer's reads of a `TimeMapState`, or of a map above 512 bytes, still block if their table is not on the local disk: `prefetchState` has no counterpart for timers.
