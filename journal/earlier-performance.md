# Performance up to 4bcc293

These runs were in docs/performance.md at `4bcc293`, with the targets of that time. They remain the only comparison with `baseline` (`a58c177`, the first complete version),
and the only one-machine runs of scaling and of faults with 30 GB of state. The machine had 32 AMD EPYC vCPUs, and was otherwise idle unless a figure is called "loaded".

## Throughput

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

## Output lag and checkpoints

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

## Checkpoints under skew and overload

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
