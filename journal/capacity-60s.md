# Runs at a 60 s interval, before the redesign of checkpoints

These runs predate the changes of exchange.md, short-checkpoints.md and kafka-commit-path.md.

The machines were virtual (AMD EPYC), with 4 GiB for each core. Their network is a tunnel that uses the machine's own cores and carries
about 90 MB/s at most, or 40 MB/s on one core. Processor speeds differ between machines by up to a factor of two.

Unless stated, there were 24 Kafka brokers (2 cores, 3 replicas), 24 MinIO servers (2 cores, 3 + 1 erasure coding), 3 ZooKeeper servers
and 2 coordinators, with default security and a 60 s interval. Every worker had one core and 4 GiB. Load was open-loop, with
`--dirty 0.02 --skew 0.01`. `weir verify` checked every commit record of the runs below, and found no wrong row.

| Setting | Steady lag (target) | Through the loss of a worker (target) |
| --- | --- | --- |
| Test scale | 65 s (70) | 74, 71 and 74 s (80). **96 s while all disk caches are empty** |
| Production rate | 70 s, and 86 s at a quarter-hour close (90) | 95, 87 and 88 s (120) |
| Production density | 66 s (70) | 74, 71 and 78 s (80) |

In a planned loss, the worker is frozen just before it acknowledges a checkpoint, so detection time counts and a whole interval is replayed.
A commit names the last change in a build; the builds lacked some unrelated commits before it.

## Test scale

206 workers (202 at the end), 512 tasks and partitions, 3 million meters, 32 GB, 200,000 events/s, 0.1% late readings,
and one partition at six times the mean. The run took 50 minutes, of which the first 34 were on `cb76da4`, with 612 million records and 193 million rows.

![Lag and checkpoint times at test scale](images/test-scale.png)

| Phase | Commit | Lag | Trigger to save |
| --- | --- | --- | --- |
| First checkpoint under load, in cold processes | `cb76da4` | | 4.3 s |
| Steady, with a quarter-hour close | `cb76da4` | 64.9 s | 1.4 to 2.8 s in 13 checkpoints |
| One worker at 10 Mbit/s and 100 ms more delay | `cb76da4` | 64.0 s | 2.0, 2.0 and 2.3 s |
| One worker destroyed | `cb76da4` | 73.5, 70.7, 73.7 s | |
| Leader lost | `cb76da4` | 78.2, 76.8, 79.5 s | |
| 10 workers lost, while 10 or 20 others had just restarted | `cb76da4` | 84.2, 83.9, 93.4 s | |
| 20 workers lost, which was below `--min-workers` for 12 s | `cb76da4` | 97.7 s | |
| A worker paused through a recovery and resumed, after those losses | `cb76da4` | 121.5, 104.5, 88.1 s | |
| All processes restarted for an upgrade, with 80 s of downtime | `2dc0739` | 178.1 s | |
| A broker and a store server silent for 45 s | `2dc0739` | 95.9, 94.2, 96.3 s | 22, 21 and 22 s |
| 10 workers lost | `96f925f` | 75.7 s | |
| 10 workers and a ZooKeeper server cut off for 30 s | `96f925f` | 76.5, 72.1, 78.8 s | |
| 10 of 199 workers lost, with all disk caches empty, in a further run of 7 minutes | `b21943c` | 99 s | |
| A worker paused, in that run | `b21943c` | 96, 96 s | |

[The journal](scale.md) explains the high lags and the later changes for them;
[downloads on demand](../docs/state.md#memory-and-disk) have not been measured at this scale.
No recovery happened without a fault while the job ran. One of four cold starts had one, at `96f925f`.

## Production rate

Commit `96f925f`: 128 workers (125 at the end), 512 tasks and partitions, 30 million meters without history (2 to 3 GB), 2 million events/s, and one partition
at six times the mean. The run took 11 minutes, with 1,292 million records and 490 million rows.

![Lag and checkpoint times at production rate](images/production-rate.png)

| Phase | Lag | Rows | Trigger to save | Publication |
| --- | --- | --- | --- | --- |
| Steady, 2 checkpoints | 70.4 s | 31 million | 2.9 and 3.1 s | 7.1 and 7.6 s |
| A broker lost, unplanned; it stayed away | About 83 s by the checkpoint's times; the monitor waited for the broker too | 31 million | 4.6 s | 18.6 s |
| Quarter-hour close | 85.6 s | 62 million | 5.5 s | 15.5 s |
| One worker destroyed | 94.7, 86.6, 87.9 s | 18 to 31 million | 2.4 to 5.2 s | 5.6 to 10.1 s |

Each replay took three checkpoints, and caught up 26 to 35 s after the detection. A loss together with the close was not run.

| CPU in steady state, tunnel included (median, maximum) | Test scale | Production rate |
| --- | --- | --- |
| Worker, 1 core | 13%, 19% | 20%, 29%; in a replay 42%, 65% |
| Broker, 2 cores | 31%, 37% | 49%, 61% |
| MinIO server, 2 cores | 9%, 12% | 5%, 8% |
| ZooKeeper server, 1 core | 24%, 29% | 17%, 32% |
| Leader, 2 cores | 12% | 10% |

## Production density

Commit `cb76da4`: 8 workers with `--disk-cache 22g`, 48 tasks, 1.87 million meters, 148 GB (18.5 GB a worker), 15,600 events/s a worker, and 0.1% late
readings. There were 3 brokers, 20 one-core MinIO servers and one coordinator. The run took 23 minutes, with 171 million records and 64 million rows.

![Lag and checkpoint times at production density](images/production-density.png)

The disk caches were still filling, and held 5 to 16 GB each. A steady checkpoint was saved after 1.1 to 2.6 s, and a worker used 38% of its core and 1.3 GB of memory.

| Loss | Workers | Lag |
| --- | --- | --- |
| Frozen; restarted after the replay | 8 to 7 | 74.3 s |
| Frozen; restarted after the replay | 8 to 7 | 71.4 s |
| Frozen and destroyed, after an unplanned loss, at the same total rate | 7 to 6 | 78.0 s |

## Power loss, partitions and clocks

13 or 14 machines with fewer servers, 10,000 or 20,000 events/s, a 10 s interval and 1% late readings. Each fault ran once, unless it has several figures.

| Fault | Lag |
| --- | --- |
| Power loss of a worker | 18 s |
| Power loss of the leader | 36 s |
| The leader and a worker cut off | 19 s |
| A one-way cut between two workers | 19 s |
| No worker reaches the leader for 25 s; then the coordinators' clocks are an hour ahead, and a worker restarts an hour behind | 59 s |
| A broker and a ZooKeeper server silent for 35 s | 34 s |
| A store server silent for 50 s | 36 s |
| Power loss of everything, with the settings of [stores.md](../docs/stores.md) and [kafka-output.md](../docs/kafka-output.md) (`0c6565c`) | 60, 68, 67 s |
| The same with MinIO's defaults | MinIO lost a confirmed manifest, and the job halted |

The other rows are of `a58c177`.
