# Alignment under skew and overload

The windows of this entry were later replaced; see [the exchange](exchange.md). The cases and their bounds remain.

**Problem.** A barrier waits behind all that is queued on its channel. If a receiver or link slows down, that queue takes longer
than the checkpoint interval, and checkpoints run back to back. The target is trigger to save within 2 s at p99 and 5 s at worst.

**Method.** `bin/benchmark alignment CASE` runs worker processes with a directory sink and a 2 s interval (3 s for closing windows,
10 s for idle), and verifies every commit. Overload comes from functions that sleep. Slowdowns, link faults and sink faults begin suddenly after 15 s,
when the windows are open. A full GC is forced ten times a run to read the live heap, except for idle and closing windows.
The machine had 32 cores shared with other work; "load" is its mean load average. Below 100 checkpoints, p99 is the worst one.

## Results at d7ae6f1

| Case | Load | Checkpoints | p50 / p99 / worst, ms | Over the interval | Intake, thousands/s | Live heap, MiB |
| --- | --- | --- | --- | --- | --- | --- |
| `skewed-meters` | 57 | 38 | 96 / 518 / 518 | 0 | 100 | 17-25 |
| `hot-key` | 53 | 37 | 165 / 234 / 234 | 0 | 49 of 100 | 10 |
| `slow-task` | 59 | 38 | 186 / 896 / 896 | 0 | 80, then 8 | 10 |
| `capped-link` | 43 | 38 | 677 / 2,000 / 2,000 | 0 | 100, then 5 | 10 |
| `delayed-link` | 62 | 38 | 246 / 286 / 286 | 0 | 100; a dip to 18, then catches up | 10-11 |
| `overload`, 10 min | 54 | 299 | 141 / 466 / 680 | 0 | 76 of 160 | 10 |
| `closing-windows` | 60 | 32 | 173 / 1,142 / 1,142 | 0 | 150 | Resident 519 to 1,129, as windows are archived |
| `slow-sink` | 63 | 14 | 77 / 200 / 200 | 0 | 300, then stops and bursts | 15, rising to 101 |
| `stopped-sink` | 48 | 28 | 64 / 287 / 287 | 0 | 300, then 0 | 50 while stopped, 17 after |
| `lagging-partition` | 80 | 38 | 100 / 799 / 799 | 0 | 100; drift at most 15 min | 11-13 |
| `idle` | 50 | 8 | 84 / 1,756 / 1,756 | 0 | 3.6% of a core for 128 task indexes | Resident 240 |
| `slow-task-wide` | 56 | 37 | 960 / **3,041** / 3,041 | **1** | 102, then 45 | 13-17 |

A slow sink delays triggers by design, so those cases have fewer than 30 checkpoints. Their heap grows until two checkpoints are unpublished and the
staging limit (a quarter of the 128 MiB heap) is reached for a third. The slow-sink run ends soon after it reaches that bound.

## Time-bounded credits against fixed buffers

`git apply benchmarks/variants/fixed-buffers.patch` gives each channel 64 KiB. The runs alternated; the first of each lasted 76 s, the others 50 s.

| Case | Variant | Worst trigger to save, ms (load) | Checkpoints |
| --- | --- | --- | --- |
| `slow-task` | Time-bounded | 896 (59), 903 (97), 1,120 (106) | 38, 25, 25 |
| | Fixed | 16,414 (54), 14,232 (78), 14,314 (102); one more had been pending for 18-23 s at the end | 12, 10, 10 |
| `capped-link` | Time-bounded | 2,000 (43), **2,691** (96; two over the interval), 973 (76) | 38, 24, 25 |
| | Fixed | Link declared dead (55), 10,930 (79), 10,223 (74) | 33, 12, 13 |

With fixed buffers the slow task's queue stays full, so every checkpoint takes as long. On the capped link, acknowledgements can wait
behind the data for over 10 s; the link is then closed, and the job restarts on one worker. Intake under the slow task is equal in both.
On the capped link, time-bounded credits carry about half of what the cap allows, probably because small batches spend it on headers and credits.

## What was wrong with the first windows

The first version (ee38c28) set each window from the drain time of one timed batch. It passed the steady cases (worst: hot key 549 ms,
skew 475, closing windows 1,262; stopped sink 178; idle 4.3% of a core) and failed the sudden ones.

| Fault | Evidence | Change | Result |
| --- | --- | --- | --- |
| A lightly loaded channel got credit for the receiver's whole capacity, and so did each other sender | Slow task: 20,131 ms. Capped link: declared dead | A second limit from the rate that the channel carried; target 100 ms, not 150 | With the next two: 1,154 and 741 ms. They were not measured separately |
| Batches held by alignment were never timed. With checkpoints back to back, nearly all are held | The 20 s never improved | A held batch may halve the window | |
| A source read 2,048 records for any credit | From the code: 2 s of work for the slow task | It halves its reads when it overdraws a window | |
| A sparse channel requests no credit, so it learns of no queue | 128 tasks: 11,439 ms, 8 checkpoints over the interval | The receiver signals congestion after 500 ms | 3,002 ms, 1 over |
| A window of one round trip plus the target starves a long link, as credit returns in quarters | Delayed link: 60,000 of 100,000 records/s | A third of the round trip more | 90,000-100,000 |
| The round trip was an all-time minimum, so a longer route would collapse the window | From the code | Credits report the time in the receiver, and the rest is the round trip | See below |
| A partition with no record yet held nobody back | The others ran the whole day ahead (1,440 min) | They stop at the drift limit from their own start | 15 min |

**A wrong guess:** that a window below 1 KiB shows a longer round trip. A slow function looks the same: the overload case ran at about 680 ms
instead of 141. `CreditWindowTest` also found a delay (39 ms each way) at which the window stalled above that size, at 70% of the demand.

**Cost.** A Kafka drain of 32 million readings on 4 cores, before and after, at loads of 60-104, in thousands of events per CPU-second:
660, 715, 716 and 712 before; 674, 682 and 649 after. The medians differ by 6%, which is about the spread of the runs; the cause was not found.

## The seconds after a slowdown

**A wrong guess:** that the capped link's worst checkpoint waits for what was in flight at the drop. The first checkpoint after the drop was usually short, and the worst mostly came 3 to 5 s later.
By then each source has a backlog, and it checks its credit only between reads. Its read limit doubled to 2,048 records, about 46 KB for the link, and four such reads take 1.6 s at the cap.
`ReadLimit` now does not grow without credit, falls to a quarter on an overdraft, and stays near the size of paced reads.

In `slow-task-wide`, each of 128 senders buffered a second's records, which is 2 s of work for the slow task. No window can help with that; the flush period is now 500 ms.

| Variant, each with those above it (load 18-32, runs of about 30 s) | `capped-link`: worst, ms | `slow-task-wide`: worst, ms |
| --- | --- | --- |
| Before | 2,469, 1,678, 843, 1,241, 1,754, 923 | 3,200, 3,154, 2,865 |
| The read limit | 647, 723, 733, 779, 752, 583 | |
| Slower growth of small windows; congestion after 250 ms | 969, 623, 725, 879, 645, 696 | 3,327, 3,291, 3,247 |
| A flush every 500 ms; slower growth of the round trip estimate | 344, 362, 676, 918, 1,025, 502 | 1,453, 1,429, 1,482 |

The read limit and the flush period were kept, with congestion after 400 ms, so that the next flush finds it. The changes to `CreditWindow` were dropped: they gained nothing clear,
and intake on the delayed link fell to 500 records/s for 5 s, against 25,000. The shorter flush period raised idle CPU from 3.3% to 3.9% of a core in one loaded pair.
The cost of the read limit in a drain was not measured by itself.

## Results with those changes

The machine ran nothing but these cases, up to nine at once on disjoint sets of 2 to 8 vCPUs. All output was verified; **no checkpoint exceeded its interval**, and there was no recovery.
`5d6b324` also has the shorter record path and the snapshot that is copied between input.

| Case | Checkpoints | `121717b`: p50 / worst, ms | `5d6b324`: p50 / worst, ms | `121717b`: intake, thousands/s | Live heap, MiB |
| --- | --- | --- | --- | --- | --- |
| `skewed-meters` | 38 | 118 / 1,123 | 126 / 1,348 | 100 | 21-31 |
| `hot-key` | 37-38 | 146 / 471 | 225 / 554 | 50 of 100 | 15 |
| `slow-task` | 38 | 153 / 732 | 276 / 667 | 80, then 8 | 15 |
| `capped-link`, three runs | 38 | 616 / 944, 609 / 886, 597 / 969 | 538 / 837, 612 / 823, 534 / 834 | 100, then 5 | 15-16 |
| `delayed-link` | 38 | 237 / 351 | 232 / 385 | 100; a dip to 13, then catches up | 15-16 |
| `overload`, 10 min | 300 | 135 / 1,486; p99 285 | | 77 of 160 | 15-16 |
| `closing-windows` | 31-32 | 174 / 805 | 226 / 1,366 | 150 | Resident 656 to 1,244 |
| `slow-task-wide` | 37-38 | 887 / 1,854, 895 / 1,359 | 918 / 1,936 | 102, then 48 | 18-21 |
| `slow-sink` | 14 | 64 / 225 | | 300, then stops and bursts | 25, rising to 114 |
| `stopped-sink` | 28 | 51 / 222 | | 300, then 0 | 57 while stopped, 22 after |
| `lagging-partition` | 38 | 83 / 429 | | 100; drift at most 15 min | 16-19 |
| `idle` | 8 | 188 / 996 | | 2.7% of a core | Resident 230 |

Three cases were repeated at `8b0ac06`, after `96f925f` changed `CreditWindow`. Only the worst saves were kept: `capped-link` 0.87, 1.01 and 1.02 s,
`slow-task-wide` 1.64, 1.38 and 1.18 s, and `slow-task` 1.80 s in one run. That rise from 0.67 s was not investigated.

## Remaining limits

- `slow-task-wide` has little margin: its first checkpoint after the slowdown waits for a flush period's records of all senders. Clusters of 36 or more workers flush less often.
- A window does not fall below 8 KiB until its channel sees a queue. Many such channels on one link that suddenly slows down can hold more than 2 s; that needs one budget for the link.
- With empty disk caches, 6.5% late readings and a saturated store, the first checkpoint after a restore aligned in 22 to 36 s ([finding 7](independent-check.md)).
  About 30,000 records were ahead of its barrier, which fits the initial windows and the deferred records. Not tried: a smaller initial window, and a limit of
  deferred records that follows the measured read time. Either would bring the first commit forward; the replay needs the same reads.
- The slow-sink run ends as its heap reaches the staging bound, so it does not show the plateau. The stopped sink does.
- The idle case has no Kafka fetches, and nothing here ran on more than four workers.
