# Alignment under skew and overload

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

## Remaining misses

- When a link drops to a tenth, what is already in flight takes ten times the window to drain. That is 1-2.7 s for the first few checkpoints after
  the drop. A shorter target, or one budget for all channels of a link, would lower it; neither was tried.
- A channel can always hold about two records and a second's buffer, so with many senders a very slow task still misses 2 s once (`slow-task-wide`).
- The idle case has no Kafka fetches, and nothing here ran on more than four workers.
