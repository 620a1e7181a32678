# The store's load: moves, verification and the refill

## Problem

On [200 workers](test-scale.md#the-third-series), an upgrade, a rolling restart and the loss of a third of the workers lagged 17 to 21 s, because reads saturated the store and uploads waited behind them.
That store carries about 200 MB or 1,700 requests a second, so one request costs as much as 120 KB. The checkpoints alone take a fifth of it.

`bin/benchmark small-store` is that setting divided by 17: 12 workers, 30 tasks, 180,000 meters with 470 MiB, and a proxy before MinIO that shares 12 MB/s fairly among the connections and charges each request 120 KB.
It does not model MinIO's reads of whole blocks. Limits that do not shrink with the cluster, such as 24 checks, hurt it more than they hurt the real one.

## What was read

| Case | At bc513d5b | Cause |
| --- | --- | --- |
| An upgrade's verification | 3,850 reads in 64 s, of which 790 in the pause | Each table of each task took a request. A checkpoint adds more tables than the store could read meanwhile, so the repeated passes hardly gained. After 2 s, each slow check ran again on other workers |
| One moved task | About 35 reads, for 300 KB | A request for each run: 15 or more of meters, and about 10 of a few hundred bytes. Those slow reads were hedged, up to 16 on each worker |
| A planned move of 8 tasks | No worker was warm after 15 s, and the switch then took 370 reads | Up to 32 MiB of history for each task came before its rows |
| The refill | 9 of the store's 12 MB/s | Each worker took at least 1 MiB/s, and 64 KiB for the snapshot of each store, although all share one request |

## Changes

| Change | Rule |
| --- | --- |
| Shared checks (`TableCheck`, `TableGroup`) | Up to 8 snapshots whose roots are in one bundle are checked together, with one request for the roots and one for each bundle. A group that fails is read again table by table, so a loss is decided as before |
| A window (`StoreWindow`) | The checks and copies in flight over the whole cluster halve when a checkpoint's median upload exceeds its baseline by a tenth of the interval, at least 100 ms, and otherwise grow by half. A repetition needs room in it, and [a hung request leaves it](bug-store-window-starved-backups.md) |
| The warm-up (`CacheWarmer`, `WarmStore`) | Two requests at a time for each store, one for each bundle. The history is 32 MiB if the rows' tables took 50 ms, and less in proportion |
| Early merges (`CompactionPolicy`) | Above 16 tasks, a tree under 1 MiB merges its newest small runs at every fourth checkpoint. A moved task then takes about 18 reads, for 500 KB |
| Read hedges (`S3Requester`) | At most two at a time in a process |
| The refill (`RefillRate`) | At least 128 KiB/s, and the snapshots of one checkpoint earn the credit of one request |
| The pause (`SaveCheck`) | The workers verify the last state while the leader checks its output. On 128 workers those took 1.1 and 1.0 s in sequence. The gain was not timed |

## Results

bc513d5b ran alternately with bc513d5b and only these changes, on 32 otherwise idle AMD EPYC cores. The cases ran side by side, on five cores each, as `bin/benchmark small-store --cores 4` with the flags below.
Figures are the worst lag in seconds; it is 1.6 without any step. **A star marks a run that a limit of 135 s cut off,** or whose load ended first: its output is not verified, and its figure is a lower bound.

| Case | Flags | Before | After |
| --- | --- | --- | --- |
| Loss of a third | `--step lose,steady --duration 60s` | 7.4, 7.5, 8.1 | 4.7, 3.9, 4.7 |
| Its reads | | 558, 592, 595 | 319, 322, 322 |
| The refill after it | | 1.9, 2.0, 1.8 | 1.5, 1.6, 1.5 |
| The loss, with all but the early merges | | | 6.6, 5.8, 5.4 |
| The loss, with all but the limit on hedges | | | 5.0, 4.9, 5.0 |
| The loss and the return | `--step lose,return --duration 75s --aged-windows 128` | 10.1\*, 8.2\*, 7.7\* | 4.9\*, 4.5\*, 3.8\* |
| Upgrade | `--step upgrade --duration 75s` | 9.5\*, 23.5\*, 7.1\* | 4.6\*, 3.8\*, 4.7\* |
| Savepoint of 160 MB | `--step savepoint --duration 75s --aged-windows 64` | 20.7\*, 19.2\*, 27.5\* | 4.2, 4.1\*, 3.1 |

A savepoint still doubles the lag here, because even two checks take much of so small a store. The shared checks and the window were not timed apart, and no change ran on many machines.

These single runs were on a loaded machine, with verified output, while the changes were added:

| Build | Upgrade | Loss of a third | Their return | Restart of a sixth |
| --- | --- | --- | --- | --- |
| bc513d5b | 36.8 | 8.0 | 6.6 | 5.9 |
| Shared checks, the window, less history and early merges | 4.8 | 5.6 | 6.0 | 2.9 |
| Also two reads at a time in a warm-up, and two hedges | 5.6 | 6.5 | 3.2 | |
| Also the slower refill | | 5.7 | 4.3 | |

## Wrong guesses

- **That shared requests would suffice.** With them and a window that began at 24, the upgrade still lagged 13.9 s. All 12 checks were slow at once, so each was repeated twice, and the repetitions ignored the window.
- **That a warm-up is cheap once it has no history.** With 32 reads at a time for each store, its burst delayed one checkpoint by 3 s, and the return of a third lagged 6.0 s.
- **That uploads beside two checks show a job's baseline.** Two checks of small tables raised it to several times its value. The window then grew to its limit, and a savepoint lagged 7.6 s. Any faster checkpoint now lowers the baseline.
- **That early merges cost only their bytes.** All tasks merged at the same checkpoints, so every fourth bundle had twice the size. They now take turns.

## Options that were not built

| Option | Why not |
| --- | --- |
| Pause background reads from the trigger to the save | A job that is behind has no time between checkpoints, and one range from each of 200 workers still takes a second |
| The slowest upload as the window's signal | On 128 workers it varies by more than 100 ms without any other load |
| A longer delay before a check is repeated | A paused job would wait that long for one slow worker |
| Copy tables of a few hundred bytes into each new bundle | It would save about 6 of the 18 reads, but changes the location of runs that a compaction or a warm store refers to |
| A refill that follows only the latency of reads | On 128 workers a snapshot always takes over 100 ms, so the refill yields most of the time: it took 0.2 to 0.4 GB/s from a store that had delivered 4.8. The full rate once caused a lag of 9.1 s at full state, and one machine cannot show whether reads alone would prevent that |

## What stands in the way

**The loss of a third** still reads 18 requests for each of 10 tasks, which is 2.2 s of this store, before any task runs.

**A frozen store server with cold caches** lagged 17.2 s on 128 workers at bc513d5b, and nothing here changes that. About 60 lookups in 12 s went to the frozen pair, and [MinIO took 3.0 s](frozen-store.md) for each.
Three checkpoints in a row waited for one of them, and the sources had no credit for those 3 s. The next trigger followed each save at once, so a cycle of 3.8 s read 1.2 s of input.
By calculation, a pause before that trigger gives 13 s, and delays every job whose alignment is long for another reason. Intake that continues during such an alignment would give about 8 s.
