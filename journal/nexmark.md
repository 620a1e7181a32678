# Nexmark beside Flink

**Question.** Do general jobs, written with derived codecs and built-in windows, reach twice Flink's events per CPU-second?

## All queries beside Flink SQL

Query 12 needs processing time. The other 22 have no keyed function. They differ from Nexmark's Flink suite as follows:

- Queries 4, 6 and 9 use an interval join where Flink keeps all events. Queries 4 and 6 count an auction when it closes, and Flink updates them with each bid. The final rows are equal.
- Weir writes upserts every 10 s, and Flink after each mini-batch of at most 2 s.
- Query 10 has its day and minute as columns, because no sink of Weir partitions files. Query 13 reads a constant map, because a reference table needs a keyed function. Flink does the same in both.
- `queries.sql` names the other differences. Events now have Nexmark's strings and sizes, so the figures further down are not comparable.

Flink 2.2.1 has the suite's settings, with mini-batches, split distinct aggregates and a checkpoint every 3 minutes, but the heap backend with 10 GiB. Weir checkpoints every 10 s. Timed runs discard their rows.

`benchmarks/nexmark/compare --skip-checksums --runs 1` ran three times at `8a57314b`, on an otherwise idle 32-vCPU AMD EPYC guest: 11 queries at once, each on its own 3 vCPUs (2 for queries 0 and 2), with the engines in turn.
The figures are CPU seconds of the whole process, as median and range. Start-up and compilation take about 4 to 8 s in Weir and 20 to 30 s in Flink SQL, so the marginal ratio subtracts a run over a tenth of the events.
Growth is Weir's time over that of the tenth.

| Query | Million events | Weir | Flink | Ratio | Marginal ratio | Growth |
| --- | --- | --- | --- | --- | --- | --- |
| 0 | 100 | 10 (10 to 12) | 106 (104 to 114) | 10.4 | 13.2 | 2.4 |
| 1 | 100 | 12 (11 to 14) | 122 (119 to 127) | 9.9 | 13.1 | 2.5 |
| 2 | 100 | 10 (9 to 10) | 100 (90 to 118) | 10.2 | 13.5 | 2.4 |
| 3 | 100 | 24 (20 to 25) | 80 (77 to 86) | 3.4 | 3.2 | 3.1 |
| 4 | 20 | 58 (54 to 59) | 126 (116 to 136) | 2.2 | 2.0 | 4.5 |
| 5 | 40 | 31 (30 to 32) | 134 (123 to 145) | 4.4 | 4.4 | 3.3 |
| 6 | 20 | 54 (54 to 60) | 135 (117 to 140) | 2.5 | 2.2 | 4.1 |
| 7 | 20 | 7 (7 to 7) | 211 (192 to 230) | 28.5 | 58.0 | 1.7 |
| 8 | 100 | 17 (16 to 19) | 90 (82 to 92) | 5.4 | 6.6 | 2.2 |
| 9 | 10 | 54 (49 to 55) | 104 (90 to 121) | 1.9 | 1.6 | 4.3 |
| 10 | 50 | 13 (12 to 14) | 82 (75 to 88) | 6.4 | 7.6 | 2.5 |
| 11 | 40 | 15 (12 to 17) | 137 (132 to 156) | 8.9 | 11.0 | 2.4 |
| 13 | 100 | 13 (12 to 14) | 113 (101 to 121) | 8.8 | 10.8 | 2.7 |
| 14 | 50 | 13 (12 to 13) | 73 (67 to 76) | 5.7 | 6.4 | 2.7 |
| 15 | 30 | 31 (29 to 31) | 130 (130 to 146) | 4.3 | 4.4 | 3.4 |
| 16 | 5 | 31 (29 to 32) | 138 (129 to 147) | 4.5 | 5.0 | 2.7 |
| 17 | 40 | 23 (21 to 24) | 108 (101 to 115) | 4.8 | 6.0 | 2.5 |
| 18 | 15 | 28 (27 to 31) | 88 (85 to 96) | 3.1 | 3.4 | 2.8 |
| 19 | 15 | 62 (59 to 66) | 92 (91 to 110) | 1.5 | 1.2 | 5.0 |
| 20 | 10 | 38 (38 to 40) | 86 (79 to 93) | 2.2 | 2.0 | 3.7 |
| 21 | 30 | 24 (22 to 31) | 115 (109 to 118) | 4.9 | 5.1 | 3.6 |
| 22 | 40 | 18 (17 to 19) | 88 (74 to 94) | 4.9 | 4.8 | 3.6 |
| 3, DataStream | 100 | 24 | 28 (25 to 36) | 1.2 | 0.9 | |
| 5, DataStream | 40 | 31 | 64 (63 to 64) | 2.1 | 1.8 | |
| 8, DataStream | 100 | 17 | 28 (25 to 30) | 1.7 | 1.7 | |
| 11, DataStream | 40 | 15 | 51 (48 to 52) | 3.3 | 3.0 | |

A time limit ended one run each of Flink's query 7 and of its DataStream query 5. Flink's plan for query 7 keeps every bid, and Weir's one maximum, so that ratio compares plans.

- **Queries 9 and 19 miss the target of 2.** Query 19 has a flat profile: a quarter encodes the strings of bids, half of which then lose; a fifth updates the lists; a tenth emits rows.
  Another fifth of its CPU time is the kernel's. Query 9 stores every bid for the watermark's delay, and then deletes it.
- **Against the DataStream programs, queries 3 and 8 now miss it too,** after 2.5 for both with 600 million smaller events. The runs are a sixth as long, and the generator alone takes a third of query 3's samples.
  Query 3 also lost its hand-written join, which stored only the ids of waiting auctions, as the DataStream program still does. The shares of these causes were not measured.
- Flink's query 16 did not finish 20 million events in 1,970 CPU seconds with a heap of 6 GiB, so it runs 5 million.

Start-up can hide faster growth, so Weir ran again with more events: single runs at `1cb834af`, at a load average of 55 to 75, with 4 GiB of state memory.

| Query | 4 | 9 | 15 | 16 | 17 | 18 | 19 | 20 |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Million events | 100 | 50 | 150 | 25 | 200 | 40 | 25 | 20 |
| CPU seconds | 174 | 181 | 104 | 262 | 129 | 76 | 86 | 69 |
| Growth from a tenth | 6.7 | 5.7 | 6.2 | **13.9** | 8.2 | 5.1 | 5.2 | 4.2 |

Query 16 misses linear growth. It stores a row and a timer for each distinct value of each channel, and its process reached 7.7 GB. They outgrow the state memory of 4 GiB, so the growth is a change of tier.
On four cores, in one run each, 2.5 million events took 20 CPU seconds and 10 million took 54. With a tenth of the memory, the 2.5 million took 58.
That profile was flat: early checkpoints, eviction and lookups, and at its top [the sweep of timers](bug-snapshot-visits-all-timers.md).

## Through kills and rescales

`benchmarks/nexmark/check --events 3000000` ran all 22 queries with 4 MiB of state memory. Each was killed four times, query 2 twice, and resumed at another parallelism from 1 to 5. All rows equalled the model's.
By their row counts, queries 18 and 19 keep about 170 and 250 MB. Query 7 keeps only a few rows, so its state fits into any memory.

## Method of the first four queries

An earlier `benchmarks/nexmark/compare`, on a shared 32-vCPU AMD EPYC guest with a load average of 30 to 90. Both
engines ran at once, each as one JVM (Temurin 25) on 3 cores with parallelism 3, and swapped cores between runs. They share the event
generator (100,000 events per second of event time), checkpoint every 10 s, and fold their rows into a checksum. CPU time is the whole process's.

Flink 2.2.1 uses the DataStream API with its built-in windows, incremental aggregates, tuples, object reuse, the heap backend and ParallelGC.
Its windows have neither panes nor pre-aggregation; Flink SQL has both.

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
