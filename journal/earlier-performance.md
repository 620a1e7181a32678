# Earlier performance

## Up to 4bcc293

These runs were in docs/performance.md at `4bcc293`, with the targets of that time. `baseline` is `a58c177`, the first complete version.
They remain the only one-machine runs of scaling and of faults with 30 GB of state. The machine had 32 AMD EPYC vCPUs, and was otherwise idle unless a figure is called "loaded".

### Throughput

The meter job drains a Kafka backlog to Kafka on 8 vCPUs, with default settings and a 10 s interval; one broker has 8 other vCPUs. The engines ran
alternately. Weir is commit `aa1ce04` on the first input and `7e1e93e` on the second; the baseline and the roofline ran separately. One run of each input had its output checked, and was exact. Weir has the broker flush each batch of its output, and Flink does not.
Flink 2.2.1 runs a hand-tuned DataStream version of the job, on its fastest state backend (heap), with the exactly-once Kafka sink.

```sh
bin/benchmark drain --meters 1000000 --rounds 256
bin/benchmark drain --meters 2000000 --rounds 96 --seed 7 --skew 0.2
```

These commands run the same drain on Weir's own generator; the table's input came from an independent one with the same sizes.

| Input | Engine | CPU s | Wall s | Median events per CPU-second | Median events/s |
| --- | --- | --- | --- | --- | --- |
| 256 million events, 1 million meters | **Weir** | 126, 109, 109 | 19.0, 16.6, 16.6 | **2.35 million** | 15.5 million |
| | Weir at `baseline` | 170, 199, 164 | 23.7, 27.3, 23.3 | 1.51 million | 10.8 million |
| | Flink | 253, 228, 214 | 35.2, 31.8, 30.0 | 1.12 million | 8.1 million |
| | Roofline | 43, 41, 40 | 7.0, 6.4, 6.9 | 6.25 million | 37 million |
| 192 million events, 2 million meters, skew 0.2 | **Weir** | 89, 86, 92 | 16.5, 15.4, 16.8 | **2.15 million** | 11.6 million |
| | Flink | 190, 195, 198 | 31.2, 32.2, 33.5 | 0.98 million | 6.0 million |

Weir does 2.1 and 2.2 times Flink's events per CPU-second, so **the target of 4 times is missed**. It does 1.92 and 1.95 times Flink's events per second, which misses the target of 2.

The roofline is `RooflineBenchmark` in `benchmarks`: it fetches and decodes the same topic, and updates one row and one sum for each event, with no shuffle, timers, snapshots or
output. Weir reaches 38% of it, and the target would be 72%. The gap is the shuffle and the calls between operators, closing windows, and JIT compilation
([journal](throughput.md)).

Scaling was measured on 512 million events of the first input. The mid-run rate is the mean of the progress reports without the first and the last.

| Engine | Wall s | Relative speed | Mid-run, million events/s | Target |
| --- | --- | --- | --- | --- |
| 1 vCPU, one run | 179 | | 2.9 | |
| 16 vCPUs | 15.6, 18.1, 17.5 | 11.5, 9.9 and 10.2 times: **missed** | 46.7, 40.3, 39.7 | 12 times 1 vCPU |
| 8 vCPUs | 26.6, 29.7, 28.0 | | 23.1, 22.5, 23.6 | |
| 4 workers on 8 vCPUs, already started | 30.7, 37.5, 32.1 | 87%, 79% and 87% | 19.5, 15.3, 17.5 | 75% of one process |

16 vCPUs exceed their target mid-run, and lose it to start-up, warm-up and the last checkpoint. Mid-run, the four workers reach 84%, 68% and 74%.

### Output lag and checkpoints

3 million meters at 200,000 events/s, 4 workers on 16 vCPUs, a 10 s interval, and MinIO, with all storage in memory. A worker is lost, with its disk, just before it
acknowledges a checkpoint. Weir is commit `5d9f237`, and all of its output was verified.

```sh
bin/benchmark failure --aged-windows 760 --cores 28 --save-aged DIR -- --parallelism 16   # 70 windows for 3 GB
bin/benchmark failure --aged-windows 760 --from-aged DIR --late 0.001 --fault kill,stop --warmup 15s --fault-after 57s --duration 105s
```

| | Weir, 30 GB | Weir, 3 GB | `baseline`, 30 GB | Flink, 3 to 4 GB | Target |
| --- | --- | --- | --- | --- | --- |
| Windows in the state, million | 2,280 | 210 | 2,250 | 210 | |
| Worst steady lag, s | 11.1, 11.0, 11.0 | 11.1 | 11.2, 11.1, 11.0 | 11.7, 11.7, 11.5 | 12 |
| Worst lag through `kill -9`, s | 12.0, 12.2, 12.2 | 12.3 | 11.9, 12.3, 12.0 | 23.6, 15.8, 23.0 | 14 |
| Worst lag through a silent loss, s | 15.1, 15.5, 15.0 | 15.1 | 15.6, 16.0, 15.3 | 23.9, 19.0, 24.2 | 17 |
| From `kill -9` until all tasks run, s | 0.57, 0.68, 0.68 | 0.82 | 0.62, 0.54, 0.51 | 3.2, 2.7, 2.7 | 3 |
| Worst steady trigger to save, s | 1.06, 0.97, 1.01 | 0.96 | 0.73, 0.74, 0.65 | 1.7, 1.8, 1.6 | 2 |
| Worst pause of a task, ms | 47, 13, 36 | 39 | 203, 194, 215 | | 50 |
| Median upload of a checkpoint, MB | 97, 96, 96 | 101 | | | The same |

Weir's worst trigger to save is the first under load, and its pause includes the checkpoints after the faults; the baseline's figures leave both out. Flink ran on RocksDB
with local recovery and Weir's 3 s heartbeat timeout. Its figures are three cycles of one job, whose row counts, but not rows, were checked ([journal](recovery-lag.md)).

With compaction, the worst checkpoint uploads 1.28 times the changed bytes at 3 GB and 1.12 times at 30 GB, and all together about half of them
(`benchmarks/state/uploads`, `92d2756`, loaded). [State](../docs/state.md#checkpoints) lists the exceptions to the limit of 1.5.

### Checkpoints under skew and overload

`bin/benchmark alignment CASE` verifies all output. Up to nine cases ran at once, on disjoint vCPUs. The target is 2 s at p99 and 5 s at worst.
The runs with fixed buffers are from `d7ae6f1`, loaded.

| Case | Commit | Worst trigger to save, s | With fixed buffers, s |
| --- | --- | --- | --- |
| `skewed-meters`: half of all meters on one partition and feeder | `5d6b324` | 1.35 | |
| `hot-key`: one key with 30% of the traffic | `5d6b324` | 0.55 | |
| `slow-task`: one task slowed 20 times | `8b0ac06` | 1.80 | 16.4, 14.2, 14.3 |
| `slow-task-wide`: the same among 128 tasks | `8b0ac06` | 1.64, 1.38, 1.18 | |
| `capped-link`: a tenth of its demand | `8b0ac06` | 0.87, 1.01, 1.02 | Link declared dead, 10.9, 10.2 |
| `delayed-link`: 200 ms | `5d6b324` | 0.39 | |
| `overload`: twice the capacity for 10 minutes | `121717b` | 1.49 | |
| `closing-windows`: 3 million at once | `5d6b324` | 1.37 | |

An idle job of 512 tasks uses 2.7% of a core on each worker (`121717b`).

## At 3d1d4b3

These runs were in docs/performance.md at `a82cd0e`, from the same kind of machine. Weir is commit `3d1d4b3`.
Flink 2.2.1 runs a hand-tuned DataStream version of the meter job, on its
fastest state backend (heap), with the exactly-once Kafka sink. Weir runs the plainly written job; `4bcc293` runs a hand-tuned one.

In the next three sections the engines ran alternately, three times each, and every run is listed. All of Weir's output was verified. Up to three benchmarks ran at once on disjoint vCPUs of an otherwise idle machine,
so they shared caches and memory bandwidth. The input had 0.1% dirty records, no added skew and no aged state. The live and lag runs kept all storage in memory.

### Live cost

Four workers with 16 tasks read a paced load from Kafka and write Kafka. CPU time counts from 60 to 120 s after the load starts, and no window closes in that time.

```sh
bin/benchmark live --cores 8 --checkout previous=DIR --peer 'flink=COMMAND' -- --parallelism 16
bin/benchmark live --cores 6 --rate 1000000 --meters 9000000 --checkpoint-interval 5s --checkout previous=DIR -- --parallelism 16
```

| Load | Engine | Thousand events per CPU-second | Median lag, s | Worst lag, s |
| --- | --- | --- | --- | --- |
| 200,000/s, 3 million meters, 1 s interval, 8 vCPUs | **Weir** | **232, 237, 241** | 0.6, 0.6, 0.6 | 1.3, 1.2, 1.2 |
| | `4bcc293` | 174, 173, 172 | 0.8, 0.8, 0.7 | 1.4, 1.3, 1.3 |
| | Flink, 4 TaskManagers with 4 slots and 4 GiB each | 45, 51, 48 | | |
| 1,000,000/s, 9 million meters, 5 s interval, 6 vCPUs | **Weir** | **464, 499, 470** | 4.2, 4.1, 4.2 | 7.4, 6.9, 7.1 |
| | `4bcc293` | 369, 393, 417 | 4.5, 4.4, 4.4 | 7.4, 7.2, 7.5 |

At 200,000/s Weir does 4.9 times Flink's events per CPU-second, so **the target of 8 times is missed**. Flink's billing rows were counted, at 1.0 for each event like Weir's, but not checked.
JIT compilation is still a fifth of Weir's CPU time in that minute.

At 1,000,000/s **the target of 750,000 is missed**. Flink was not run at that rate, so the target of 6 times Flink is untested. Tasks take 42% of the CPU time, and the I/O threads 43%.
The estimated roofline is 1.45 million events per CPU-second.

### Draining a backlog

One process drains 256 million events of 1 million meters from Kafka to Kafka on 8 vCPUs, with default settings and a 10 s interval. Start-up counts.

```sh
bin/benchmark drain --meters 1000000 --rounds 256
```

That command uses Weir's own generator; the table's input came from an independent one with the same sizes. One of Flink's runs had its output checked, and was exact.
Weir has the broker flush each batch of its output, and Flink does not.

| Engine | CPU s | Wall s | Median events per CPU-second | Median events/s |
| --- | --- | --- | --- | --- |
| **Weir** | 111, 111, 104 | 16.7, 16.7, 15.5 | **2.31 million** | 15.4 million |
| `4bcc293` | 106, 112, 101 | 15.9, 16.9, 15.2 | 2.42 million | 16.1 million |
| Flink | 224, 213, 198 | 34.0, 32.9, 30.4 | 1.20 million | 7.8 million |

Weir does 1.9 times Flink's events per CPU-second, so **the target of 3 times is missed**. It takes 5% more CPU time than `4bcc293` in the median, which is within the range of that release's runs.
The plain job costs about 13% more than the tuned one in `benchmarks` (measured at `61029ed`; [journal](plain-job.md)).
The target of 4 times on input that Kafka's default partitioner placed is untested.

### Output lag

Four workers with 16 tasks take 200,000 events/s from 3 million meters, with snapshots on MinIO. The engine has 7 vCPUs, and the broker, MinIO and the generator share 3.
The silent loss pauses a worker and removes its disk, just before it acknowledges a checkpoint.

```sh
bin/benchmark failure --cores 7 --fault stop --warmup 15s --fault-after 32s --duration 45s -- --parallelism 16 --checkpoint-interval 1s
bin/benchmark failure --cores 7 --fault none --warmup 30s --duration 75s -- --parallelism 16 --checkpoint-interval 200ms
```

| Interval | Figure, s | Weir | `4bcc293` | Target |
| --- | --- | --- | --- | --- |
| 1 s | Worst lag through a silent loss | 4.0, 3.5, 3.8 | 5.8, 5.9, 5.8 | 3: **missed** |
| | From the loss until all tasks run | 2.3, 1.9, 2.0 | 4.0, 4.2, 4.3 | |
| 200 ms | Worst lag after the first 15 s, without the 5 s of the close | 0.4, 0.4, 0.4 | 0.6, 0.5, 0.5 | 0.5 |
| | Worst lag when 3 million windows close | 3.3, 3.4, 3.1 | 3.0, 2.6, 2.7 | 2: **missed** |

The targets at 200 ms are for 30 GB of state, skew, late readings and 15 minutes of load. These runs had none of those, so they do not show that the steady target is met.
The close is slower than in `4bcc293`; its checkpoint takes 2.4 to 2.6 s to save.
Flink's lag through a silent loss at a 1 s interval was 7.0 s, in one earlier run on 16 vCPUs with a 3 s heartbeat timeout. The target of half of that is **missed** too.

### Other jobs

`bin/benchmark orders` runs an untuned job with JSON input, a join, windows and upserts to PostgreSQL. On 10 million events, a revision before `3d1d4b3` ran 229, 254 and 205 thousand events
per CPU-second, in turns with 125, 149 and 152 thousand at `4bcc293`. That is a third less CPU time, so **the target of half is missed**.

| Nexmark query | Events | Weir, million events per CPU-second | Flink | Ratio of medians |
| --- | --- | --- | --- | --- |
| 3 | 600 million | 11.40, 10.80, 10.23 | 5.60, 4.85, 3.67 | 2.2 |
| 5 | 90 million | 1.51, 1.44, 1.53 | 0.45, 0.43, 0.42 | 3.5 |
| 8 | 600 million | 9.04, 8.86, 9.69 | 3.97, 4.16, 4.34 | 2.2 |
| 11 | 90 million | 3.26, 2.87, 3.10 | 0.69, 0.64, 0.68 | 4.5 |

That is `benchmarks/nexmark/compare --concurrent` at `5aae718`. Both engines ran at once, on 3 vCPUs each, with the same in-process generator and equal result checksums.

## At b625b52

These rows were in docs/performance.md, with its method. The previous release is `4bcc293`, and the baseline `a58c177`.

| Load | Other engine | Weir, thousand events per CPU-second | Other engine, the same | Ratio of medians | Weir's worst lag, s |
| --- | --- | --- | --- | --- | --- |
| 200,000/s, 3 million meters, 1 s interval, 6 vCPUs | Flink | **288, 307, 287** | 45, 56, 56 | 5.2 | 1.4, 1.7, 1.6 |
| The same on 8 vCPUs, loaded | Previous release | 257, 271, 270 | 137, 161, 151 | 1.8 | 1.4, 1.6, 1.4 |
| | Baseline | 259, 285, 256 | 156, 160, 163 | 1.6 | 1.4, 1.4, 1.7 |

| Series | Engine | CPU s | Wall s | Median, million events per CPU-second |
| --- | --- | --- | --- | --- |
| Idle | **Weir** | **108, 121, 118** | 17.8, 19.0, 18.7 | **2.17** |
| | Previous release | 107, 117, 102 | 16.4, 17.8, 15.4 | 2.40 |
| | Flink | 241, 223, 222 | 38.3, 36.1, 34.3 | 1.15 |
| Loaded | Weir | 134, 130, 128 | 21.0, 23.6, 20.8 | 1.96 |
| | Previous release | 129, 124, 116 | 20.2, 19.0, 18.2 | 2.06 |
| | Baseline | 197, 196, 207 | 29.1, 27.7, 29.2 | 1.30 |
| | Flink | 272, 272, 283 | 56.0, 47.0, 45.2 | 0.94 |
| Default partitioner, loaded | Weir | 148, 118, 131 | 23.8, 18.3, 20.7 | 1.96 |
| | Previous release | 118, 120, 120 | 17.9, 17.7, 17.8 | 2.13 |
| | Flink | 302, 287, 268 | 61.1, 44.8, 42.9 | 0.89 |

## At 62dd458

The fixes after `6e56040` have changed CPU time as follows. The two commits ran alternately on an idle machine, three times each, with verified output, and with the commands of docs/performance.md, without skew.

| Thousand events per CPU-second | With the fixes (`62dd458`) | `6e56040` | Change of the median |
| --- | --- | --- | --- |
| Live at 200,000/s on 6 vCPUs | 309, 277, 271 | 309, 291, 277 | -5% |
| Drain | 2,461, 1,976, 2,016 | 2,225, 2,404, 2,103 | -9% |

Both pairs of ranges overlap. In the last two runs with the fixes, the vCPUs waited 33 to 35 s for the host, against 2 to 9 s in the others. Flink and the output lag were not measured again.

## At b625b52 and before

The previous release is `4bcc293`, with a hand-tuned job. Runs outside "Output lag" were on a loaded machine.

### Output lag

Four workers with 16 tasks on 16 vCPUs take 200,000 events/s from 3 million meters, with snapshots on MinIO.
The silent loss pauses a worker and removes its disk, just before it acknowledges a checkpoint.

```sh
bin/benchmark failure --worker-memory 4g --fault stop --warmup 10s --fault-after 20s --duration 28s -- --parallelism 16 --checkpoint-interval 1s
bin/benchmark failure --worker-memory 4g --fault none --warmup 20s --duration 53s -- --parallelism 16 --checkpoint-interval 200ms
```

| Interval | Figure, s | Weir | Previous release | Target |
| --- | --- | --- | --- | --- |
| 1 s | Worst lag through a silent loss | **2.81, 2.72, 2.81** | 5.51, 4.91, 4.81 | 3 |
| | From the loss until all tasks run | 1.49, 1.39, 1.54 | 3.86, 3.63, 3.37 | |
| | Worst steady lag | 1.31, 1.27, 1.26 | 1.31, 1.21, 1.31 | |
| 200 ms | Median lag | 0.26, 0.26, 0.26 | 0.30, 0.21, 0.21 | |
| | Worst lag outside the close | **0.41, 0.41, 0.42** | Not reported | 0.5 |
| | Worst lag, which is when 3 million windows close | **1.11, 1.26, 1.11** | 1.51, 1.31, 1.51 | 2 |

Each version ran its own benchmark, and the previous release's lag monitor reads 0.05 to 0.1 s lower.

The floor of a silent loss is 2.5 to 2.6 s, of which the interval, the lost checkpoint and the detection take 2.2 s. The rest is mostly the restore, which needs CPU:
on 7 or 8 vCPUs the lag was 3.1 to 4.0 s, which **misses the target** ([journal](rollback.md)).
Flink's lag was 7.0 s in one earlier run on 16 vCPUs with a 3 s heartbeat timeout. Against that one run, the target of half of Flink's lag is met.

The targets at 200 ms are for 30 GB of state, skew, late readings and 15 minutes of load. **That setting has not been run**, so these figures do not show that the targets are met there.
The floor of the close is about 0.5 s. Its bottleneck is firing timers in code that the JIT has not optimized yet ([journal](window-close.md)).

### Other jobs

These figures are from a loaded machine and a slightly earlier revision ([journal](plain-job.md)).

`bin/benchmark orders --repeats 3 --checkout previous=DIR` runs an untuned job with JSON input, a join, windows and upserts to PostgreSQL, and verifies all output.

| Events | Weir, thousand events per CPU-second | Previous release | CPU time, against a target of 50% |
| --- | --- | --- | --- |
| 20 million | 371, 434, 391 | 196, 203, 180 | 50%: just met |
| 1 million | 73, 65, 63 | 59, 53, 56 | 86%: **missed**, because start-up and warm-up dominate |

### Checkpoints under skew and overload

`bin/benchmark alignment CASE --duration 30s` (45s in some runs) verifies all output. The target is 2 s at p99 and 5 s at worst.

| Case | Worst trigger to save, s |
| --- | --- |
| `hot-key`: one key with 30% of the traffic | 0.53 |
| `slow-task`: one task slowed 20 times | 0.44, 0.56, 0.63, 1.07, 1.39 |
| `slow-task-wide`: the same among 128 tasks | 0.91 |
| `capped-link`: a tenth of its demand | 0.65 |
| `delayed-link`: 200 ms | 0.51 |
| `overload`: twice the capacity | 0.40 |
| `closing-windows`: 3 million at once | 2.67; without other work 0.90, 0.74, 0.76 |

### Other paths and sinks

These runs predate the previous release.

| Path (`benchmarks/other-paths`, 4 vCPUs) | Records | CPU s at the two sizes |
| --- | --- | --- |
| Protobuf from Kafka | 3 and 30 million | 10.7, 22.8 |
| JSON from Kafka | 3 and 30 million | 15.0, 27.0 |
| JSON Lines files | 3 and 30 million | 13.2, 27.4 |
| CSV files | 3 and 30 million | 10.7, 26.1 |
| Directory output, a row for each record | 1 and 10 million | 10.6, 38.5 |
| A backfill of late readings | 1 and 10 million | 10.6, 24.5 |
| Start-up to first commit | 1,000 and 10,000 meters | 4.0, 4.5 |

Ten times the input costs at most 3.6 times the CPU. By extrapolation, each path but the last pays 7 to 14 CPU-seconds for start-up and JIT warm-up.

| Sink | Rows per second |
| --- | --- |
| Kafka, direct writer, 3 replicas (`KafkaSinkBenchmark`; idle machine) | 3.4, 3.4, 3.6 million; 2.2 million in a cold checkpoint |
| Kafka, direct writer, one broker | 10 to 20 million |
| Kafka, stock producer, 3 replicas | 0.33 to 0.39 million |
| PostgreSQL appends (`SinkBenchmark`) | 0.9 to 1.2 million |
| PostgreSQL upserts of 1 and 4 million existing keys (`PostgresBenchmark`; medians of 5 alternating rounds on a busy machine): one writer | 163,000 and 123,000 |
| The same with `writers=8` | 791,000 and 616,000 |
| The same by a plain load and merge on 8 connections, which is not atomic | 673,000 and 446,000 |

## At c4813151

This table was in docs/performance.md, with its commands.

| Thousand events per CPU-second | Weir | `7c68a8a9` | Flink | Target |
| --- | --- | --- | --- | --- |
| Live, 200,000/s, after 1 minute | 352, 345, 356 | 256, 299, 268 | 45, 56, 56 | |
| The same after 5 minutes | 392, 392, 381 | 380, 400, 372 | | 900: **missed** |
| Live, 1 million/s, after 1 minute | 668, 640, 690 | 550, 632, 544 | 183, 189, 193 at 5 s | 1,500: **missed** |
| Drain | 2,120, 2,030, 2,260 | 2,030, 2,080, 1,910 | 1,060, 1,150, 1,150 | 3.3 times Flink: **missed** |

The host slowed the first and third alternating run of `7c68a8a9`.
