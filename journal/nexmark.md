# Nexmark beside Flink

**Question.** Do general jobs, written with derived codecs and built-in windows, reach twice Flink's events per CPU-second?

## Method

`taskset -c 26-31 benchmarks/nexmark/compare --concurrent`, on a shared 32-vCPU AMD EPYC guest with a load average of 30 to 90. Both
engines ran at once, each as one JVM (Temurin 25) on 3 cores with parallelism 3, and swapped cores between runs. They share the event
generator (100,000 events per second of event time), checkpoint every 10 s, and fold their rows into a checksum. CPU time is the whole process's.

Flink 2.2.1 uses the DataStream API with its built-in windows, incremental aggregates, tuples, object reuse, the heap backend and ParallelGC.
Its windows have neither panes nor pre-aggregation; Flink SQL, which has both, was not measured.

## First results

Million events per CPU-second. The row count and checksum were equal in all runs of a query.

| Query | Events | Weir | Flink | Ratio of medians | Worst Weir to best Flink |
| --- | --- | --- | --- | --- | --- |
| 3 | 600 M | 9.97, 10.13, 12.13 | 4.04, 4.70, 0.68 | 2.5 | 2.1 |
| 5 | 90 M | 1.59, 1.64, 1.46 | 0.52, 0.51, 0.55 | 3.1 | 2.7 |
| 8 | 600 M | 9.95, 11.84, 9.01, 12.00 | 3.62, 3.68, 3.63 | 3.0 | 2.4 |
| 11 | 90 M | 4.35, 3.87, 4.11 | 0.89, 0.88, 0.72 | 4.7 | 4.3 |

The cause of Flink's third run of query 3 was not found; without it the ratio is 2.3. A time limit ended Flink's third run of query 8,
so that pair was repeated. The load inflates all CPU times, so only the ratios carry over to another machine.

## Later commits

| Commit | Ratios of medians: queries 3, 5, 8, 11 | Single runs |
| --- | --- | --- |
| `8b0ac06` | 2.3, 3.3, 2.5, 4.9 | Not kept |
| `5aae718` | 2.2, 3.5, 2.2, 4.5 | In docs/performance.md; the same method, at a load average of 15 to 125 |

Query 8 fell from 3.0 to 2.2: Weir's median is 17% lower than at first, and that of Flink, which did not change, is 15% higher. The old and the new
commit were not run side by side, so the shares of the load and of the code are unknown. At `5aae718`, Weir's worst run is 1.8 times Flink's best on query 3, and 2.0 times on query 8.

## Other runs

Single runs on 4 cores, one engine after the other, at a load average of 35 to 110.

| Run | Weir | Flink |
| --- | --- | --- |
| 200 M events, first generator: queries 3, 5, 8, 11 | 5.40, 1.46, 6.32, 3.58 | 3.93, 0.43, 3.17, 0.62 |
| 1,000 M events: queries 3 and 8; Weir under the profiler | 12.69, 9.11 | 4.51, 3.14 |
| The same, query 3 on RocksDB with incremental checkpoints | | 2.81 |
| 40 M events, query 11: parallelism 4, 2, 1; and 2 with a 20 ms watermark interval | | 0.44, 0.46, 0.44; 0.48 |

- **Query 3 missed the target at first, with 1.4.** It passes on 2% of its events, so it mostly measures start-up and the generator.
  Weir's JIT compilation took 5 to 13 CPU-seconds of each profiled run, and the generator a fifth to a quarter. Longer runs closed the gap, so
  **a job of a few seconds does not get these ratios.** The engine was not changed for it.
- Wrong guess: that mispredicted branches made the generator slow. Without them it still takes about 18 ns for each event. The change
  is kept, and serves both engines.
- Query 5 fires five timers for each auction, and timers take 43% of its CPU. A timer that registers its successor defeats the store's
  batching of registrations (18%). That is the largest remaining cost.
- The combiner's table holds objects that are scattered over the heap; merging and flushing them takes about 9% of queries 5 and 8.
