# The exchange on machines that pause

**Problem.** On 128 virtual machines whose hosts withheld up to a third of their CPU time, sources were out of credit while tasks were 3 to 21% busy.
One recovery had no fault: a link's frames were "not acknowledged".

## The send window

A trace of one worker in `bin/benchmark headroom` showed its window moving between 68 KB and 2.9 MB several times in a few seconds. A credit request passes two relays and all receivers,
so its delay varied from 45 to 560 ms. Each sample set the budget alone. A pause on the path counted as a round trip and grew the window, and the same pause at a receiver counted as a queue and halved it.
The second shuffle stayed at its floor of 112 KB, probably because the summation sends in bursts, and a task that it stops looks like a queue to the first shuffle.

`ClusterModel` reproduces this with two shuffles in series. In the table, 8 of 20 workers pause for a third of the time, so utilization cannot exceed 0.67. Ranges are over up to three seeds.
Each row adds to the one above.

| Change | Utilization, pauses of 150 ms | Pauses of 500 ms | Kept |
| --- | --- | --- | --- |
| None | 0.23 to 0.26 | 0.11 to 0.12 | |
| The budget has the longest recent round trip, which decays in 5 s | 0.34 | 0.13 | Yes |
| The window may hold 1.5 times the recent peak of the bytes in flight | 0.44 to 0.49 | 0.17 to 0.20 | Yes |
| Eight credit requests for each window on the grid, instead of three | 0.49 to 0.54 | 0.25 to 0.28 | Yes |
| The longer budget grows the window only in proportion to the bytes that were in flight | 0.47 to 0.49 | 0.20 to 0.27 | Yes: the worst alignment falls from 0.88 to 0.69 s, and from 2.9 to 2.1 s |

| Also tried | Result |
| --- | --- |
| Credit for each receiver | Not built. A source stops when any receiver is out of credit, so it helps only with a buffer for the pause, and the larger window is that buffer |
| A moving average of the rate | 0.37, or 0.47 with more requests. It added little to the peak of the bytes in flight |
| More requests on direct links too | A steady round trip of 400 ms fell from about 0.85 to 0.74 |
| The old budget while the queue never drains | 0.41 to 0.46, and no shorter worst alignment |
| No drift limit in the replay | The drain below took 14.2 s instead of 15.2 s, which is within the noise |

**Cost**, as mean and worst alignment of saturated receivers in the model:

| Workers, paused ones, pause | Before | After | Utilization |
| --- | --- | --- | --- |
| 20, none | 0.18, 0.22 s | 0.21, 0.28 s | 0.99 to 1.00 |
| 20, 8, 150 ms | 0.40, 0.79 s | 0.43, 0.69 s | 0.24 to 0.48 |
| 12, 5, 150 ms | 0.36, 0.90 s | 0.49, 1.22 s | 0.40 to 0.52 |
| 4, 1, 150 ms | 0.16, 0.47 s | 0.28, 0.71 s | Unchanged |
| 4, 1, 500 ms | 0.21, 0.66 s | 0.64, 2.17 s | 0.65 to 0.61 |

So a small, saturated cluster with one paused worker pays and gains nothing. With pauses of 500 ms on many workers, alignment itself takes over a second, and the tasks wait in it; no window fixes that.

**Real processes.** `bin/benchmark headroom --workers 18 --slow-workers 7 --brokers 3 --broker-pause 0s --partitions 36 --meters 1500000 --rate 100000 --phase 8s --warmup 12s --backlog 90s`
drained its backlog in 27.7 s before, and in 15.2 s with a draft of the first three changes; publication then set the pace. These are single verified runs on a shared machine, with `--cores` 14 and 18, at load averages of 65 and 100.

## The timeout of a link

A link had the timeout of a worker, which learns only from pings. A separate thread answers those, and they are small, so a loaded machine can delay frames far more.
`LinkCheck` now has its own `SilenceTimeout`, which learns from each link that was reported and then recovered in time. A healthy cluster detects a cut as fast as before.
In the simulator, delays that grow from 1.5 to 3.6 s caused five recoveries before, and none now. A first long delay without any shorter one before it still causes a recovery.
The cause of the one false recovery on real machines is not established, so this is a likely fix, not a proven one.
