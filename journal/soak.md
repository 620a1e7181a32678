# An accelerated soak

**Problem.** A job runs for weeks, but the [longest earlier run](state-scenarios.md#soak) had about 5,000 checkpoints. A leak of some bytes in each checkpoint needs far more to show.

## Design

`bin/benchmark soak` runs 500 meters for 100 days of event time, from Kafka to Kafka at a 10 ms interval, on two workers and two coordinators with a directory store.
2% of the records are dirty, which includes late readings and duplicates from the whole history. Every second day has a leader kill, a worker kill, a rescale, an upgrade or a savepoint.

| Problem | Choice |
| --- | --- |
| A restart hides a leak | One worker, one coordinator and ZooKeeper never end. That coordinator loses its term by a pause, and the other one is killed once it leads |
| A recovery hides a leak in a task or a term | The last 25 days have no fault or change |
| The used heap includes garbage | Each day's sample is a class histogram after a full collection. `--directory` keeps them, so two days can be compared by class |
| `--late` falls only before the start, so it expires at day 35 | Delayed readings of `--dirty` are late throughout |

## Result

`18e1b718`, with `--cores 26 --rate 1643 --seed 4711`, at a load average of 20 to 130. **These figures end at day 76, after 76,750 checkpoints and 37 faults and changes. The days without faults and the check of the output are not included.**
A run of 7 days with each kind of fault and change had exact output. The machine's load limited the rate to between 12 and 54 checkpoints a second.

| Figure | Day 36 | Day 56 | Day 76 |
| --- | --- | --- | --- |
| Median trigger to save, and publication, ms | 12, 18 | 9, 14 | 6, 9 |
| State, MB | 29.4 | 45.4 | 34.2 |
| Store: objects, MB | 64, 37.3 | 50, 45.6 | 61, 43.1 |
| Disk caches: files | 96 | 69 | 95 |
| ZooKeeper: keys, files | 7, 8 | 7, 8 | 7, 8 |
| Surviving worker: live heap and resident memory, MB | 53.1, 306 | 57.5, 311 | 59.4, 309 |
| Its threads and open files | 46, 214 | 46, 207 | 46, 216 |
| Surviving coordinator: live heap and resident memory, MB | 19.8, 205 | 19.9, 207 | 20.2, 206 |
| Its threads and open files | 37, 195 | 37, 195 | 37, 195 |
| ZooKeeper's resident memory, MB | 131 | 132 | 133 |

The three days have the same position in the cycle of faults. Checkpoint time fell with the machine's load.

- **A coordinator keeps part of each term that it has lost.** Each such term adds 200 `CheckpointStatus` and 200 `LagStatus` objects, and the heap grows by about 0.1 MB. The callback that `JobHistory` adds to `ProcessHistory.plannedShutdown` was first blamed, but it is only a link in the chain. The shortest path from a root, in a heap dump after three lost terms, is the timer of the next collection of jars. It releases the term after 6 hours, which the soak did not last, so this is no leak.
- **State is periodic, not flat.** It rose to 58 MB at day 66, and fell to 31 MB by day 72. So a store needs twice the size of day 35, and a comparison of two periods can mistake the cycle for growth.
- **The worker's cache of table indexes was still filling.** From day 40 to about day 76, its `Table` objects rose from 185 to 509, and its byte arrays from 15 to 23 MB. `TableCache` held 500 of them with 13 MB of indexes, and `HeapBudget.TABLE_CACHE` bounds it. The heap also falls by 15 MB every 20 days, for a cause that was not found.

## The whole run

The run ended at day 100 with 112,949 commit records, which `weir verify` accepted. [Performance](../docs/performance.md#soak) has the quarters after day 35.
The cycle of the state's size is not the 35 days that the first 76 days suggested: the medians of the quarters were 38, 52, 37 and 38 MB.

## The counts of objects and files have no trend

That run had two retention periods, too few to tell a cycle from growth. A later one had fifteen: `bin/benchmark soak --days 112 --retention-days 7 --meters 200 --rate 2400 --operation-days 4 --steady-days 28 --cores 2`, with 26,052 checkpoints, 20 faults and changes, and exact output.

| Median of the period | 1 | 2 | 3 | 4 | 5 | 6 | 7 | 8 | 9 | 10 | 11 | 12 | 13 | 14 | 15 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Stored objects | 21 | 28 | 29 | 25 | 22 | 26 | 29 | 41 | 41 | 31 | 27 | 26 | 30 | 31 | 28 |
| Cache files | 36 | 37 | 45 | 48 | 29 | 38 | 44 | 45 | 64 | 46 | 46 | 35 | 39 | 44 | 40 |

Both vary by a factor of two and return, while the benchmark allows 10% between two quarters. Single days had 11 to 55 objects. The likely cause is the number of runs that wait for a merge, which was not measured.
This run met that limit for both counts, and missed it for three other figures: the store's bytes (2.5, 4.2, 4.2 and 3.3 MB), the time to publish (31, 17, 22 and 39 ms, on a loaded machine) and ZooKeeper's resident memory (115, 121, 127 and 127 MB).
