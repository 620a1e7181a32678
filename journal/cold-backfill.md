# A backfill on cold caches, and the rate of the refill

## Problem

A returning meter uploads 17,280 readings, which fall into 288 windows. Tables are sorted by time, so each window is in a block of its own.
A task read those blocks one after another, and stopped its input after 2,048 waiting records. At 20 ms a meter took 5.8 s, and in a storm a task gets one every 4.4 s.
The refill earned credit only by those reads, so a moved task stayed cold for over an hour.

## Floor

A meter needs 288 blocks of at most 8 KiB, and one index for each of 8 to 18 tables. With 192 requests in flight that is three round trips, or 60 ms.
A production worker gets 0.9 meters a second: 260 requests and about 1 MB a second, of which 5 are in flight on average. The 72 hours of one task are 240 MB, and their download ends those requests.
The lag through the loss itself cannot be below 2.5 s (rollback.md).

## Result

`bin/benchmark storm --duration 30s --aged-windows 288` ran alternately on an idle machine, with verified output. The survivor has 234,375 meters in four tasks, of which two are cold.

| | Before | After |
| --- | --- | --- |
| Worst lag from the loss on, s | 41.7, 40.2, 42.0 | 2.76, 2.91, 2.67 |
| The same, without the first 5 s | 41.7, 40.2, 42.0 | 1.31, 1.26, 1.26 |
| Download of 950 MB by two idle workers, s | 12, 14, 12 | 4, 4, 4 |

The whole storm of 5 minutes ran once, at a load average of about 50: 3.17 s at the loss, and 1.51 s afterwards.

## Reads

The simulator gave these times for one key's backlog of 100 times, at 300 ms a read (`UncachedStateTest`).

| Design | Time, s |
| --- | --- |
| All below, but a waiting record prefetches only at its turn | 31.7 |
| It prefetches on arrival; records of one entry share a read, and lookups of one table share the read of its index | 7.5 |
| **Also, history that was loaded across the end of an upload is kept, unless that snapshot has the entry** | 2.4 |

**Wrong guess:** that the block cache makes a stale result harmless. All reads of a backlog overlap the same upload, so all were stale together, and those that had left the cache were repeated in sequence.

Two further changes keep the other keys moving, and were not measured alone. The limit of 2,048 now counts reads, so a meter's upload fits. A watermark that would stop the input
until all waiting records are processed is skipped, for up to 1 s. A barrier still waits for them, and `PendingCredits` still bounds their number by time.

| Other option | Verdict |
| --- | --- |
| Packs sorted by key, so that a meter needs 8 to 18 requests | Not built. It changes the table format, the import and compaction, and saves one of three round trips |
| Timers that fire while later records wait | Not built. The prefetch of timers assumes that no record runs meanwhile |
| Download only a task's own key groups after a rescale | Not built. They are a range of under 1 MiB for each time, and MinIO reads a whole MiB for any range. A file with holes also needs a stored list of its ranges. The cost remains 1.3 to 1.6 times the disk space |

## Refill

| Option | Verdict |
| --- | --- |
| One fixed rate | Not built. The 27 MB/s that 16 GB in 10 minutes need would be 5 GB/s from 200 small workers |
| Pause while a lookup is in flight | Not built. A storm always has one, and only the download ends it |
| **The missing bytes in 5 minutes; an eighth of that for twice the time by which a lookup or snapshot exceeds 100 ms** | Chosen (`RefillRate`) |

16 GB need 53 MB/s. The disk allowed only 530 MB, so `REFILL_SECONDS` was set to 10 for one run of the storm on the loaded machine. The survivor downloaded 59 MB/s, with the credit of its reads,
and its lag after the recovery stayed below 1.7 s. **A whole 16 GB, and many cold workers on a saturated store, were not run.** If all 128 production workers are cold, the lowest rate is 850 MB/s in all.

A full cache evicts by recent reads for each byte. A missing table needs twice the reads of those that it replaces, and at least 8 more, so that even traffic causes few downloads. Only `StoreCostTest` checks that.

## A frozen store server

Four MinIO servers in two pairs ran with the settings of `deploy/hosts`, under the load of `bin/benchmark storm`. One was stopped, so half of all objects were affected. Each figure is one run at load averages of 60 to 100, with verified output.

| Caches | Freeze, s | Load | Worst lag, s |
| --- | --- | --- | --- |
| Full | 15 | Half a worker's, 0.1% late | 1.4 |
| Half empty, before these changes | 30 | 0.1% late | 16.1 and rising |
| Half empty | 30 | 0.1% late | 6.2 to 7.2, and once 10.8, when a publication took 3.8 s |
| Half empty | 30 | Half a worker's, with the storm | 15.4 |

Checkpoints never stopped. MinIO takes 3 s for each read from the frozen pair (frozen-store.md), each checkpoint waits for one, and lag covers two checkpoints and an interval: 7 s.
In the storm, each slow checkpoint is followed by the next trigger at once, and passes only about 20,000 records, so the backlog grows. A pause between them might help, and was not tried.
