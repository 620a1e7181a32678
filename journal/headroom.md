# A large cluster's lag on one machine

**Problem.** A large cluster whose hosts withhold CPU time behaves differently from four workers on an idle machine ([paused workers](paused-workers.md)).
`bin/benchmark headroom` imitates such a cluster, so that two commits can be compared on one machine.

## Design

| Part | Setting | Reason |
| --- | --- | --- |
| Engine | 20 workers with 2 GiB each on 20 vCPUs, 80 tasks, a 1 s interval, snapshots on MinIO | Enough workers for the two-hop exchange |
| Kafka | 4 brokers with three replicas, behind proxies that delay each direction by 1 ms | A write waits for replicas and round trips |
| Pauses | 8 workers and one broker are paused for a third of the time, 150 ms at once | Hosts that withhold CPU time |
| Load | 300,000 events/s from 4.5 million meters, skew 0.01, 2% dirty records | |

After the warm-up come three live phases: steady load, the close of all meters' windows, and the silent loss of a worker. Then the job stops, misses a backlog of input, and resumes.
The drain lasts from the resume to the commit that covers the backlog, and live input arrives meanwhile. At the end, `weir verify` checks all output.

**Links between workers are not delayed**, and all processes share one machine. So the figures compare commits, and do not predict the lag on separate machines.

## Runs

```sh
bin/benchmark headroom --checkout DIR --warmup 20s --phase 20s --backlog 1m --seed 7
```

The benchmark of `7605779b` drove both commits, alternately, on an otherwise idle guest with 32 AMD EPYC vCPUs. These are all runs of the series.
Each had 54,359,497 records, verified output, and one unplanned recovery, which was that of the silent worker. The backlog had 18.1 million records.

| Figure | `2600439c` | `7605779b` |
| --- | --- | --- |
| Steady lag, median, s | 26.0, 25.0, 13.8 | 2.06, 1.67, 1.82 |
| Steady lag, worst, s | 34.6, 33.6, 22.3 | 2.88, 2.46, 3.07 |
| Lag at the close, median, s | 31.2, 22.2, 28.2 | 2.18, 1.92, 1.95 |
| Lag at the close, worst, s | 39.3, 32.4, 35.8 | 6.27, 5.11, 5.42 |
| Lag through the silent loss, median, s | 38.5, 12.7, 31.4 | 1.97, 1.77, 1.91 |
| Lag through the silent loss, worst, s | 45.3, 24.3, 40.6 | 5.52, 5.62, 5.72 |
| Recovery as the job's status reports it, s | 0.66, 0.49, 0.77 | 0.60, 0.43, 0.46 |
| Drain, s | 57.7, 55.1, 58.0 | 12.9, 12.2, 11.9 |
| Drain, thousand events per second | 314, 329, 313 | 1,403, 1,484, 1,527 |
| Live phases, thousand events per CPU-second | 44.4, 45.8, 44.4 | 42.5, 50.8, 52.5 |
| Commits | 149, 151, 164 | 104, 114, 112 |
| Output rows, million | 57.4, 57.7, 57.5 | 47.2, 47.1, 47.6 |
| Delay of the load generator, s | 0.86, 0.72, 0.42 | 1.12, 0.38, 0.37 |
| The vCPUs' wait for the host, s | 19, 48, 50 | 303, 3, 7 |

- The median drain is 4.7 times as fast. The series does not show how much each change between the commits contributes.
- `2600439c` drains little faster than the live rate, and was already behind in the steady phase. Its lag at the close and through the loss includes that backlog, so it is not the cost of those events.
- The ranges of events per CPU-second overlap, so no gain in CPU time is established. The worst run of `7605779b` is the one with the longest wait for the host.
- The worst lag is 5 to 6 s at the close and through the loss. That is above the 2 s and 3 s that the four-worker runs have as targets.
