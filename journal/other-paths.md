# The other paths

The main drain is Protobuf from Kafka to Kafka. A path that nobody times can hide a quadratic step or a tenfold gap, so
`benchmarks/other-paths` runs each of the others at two sizes ten times apart, through `bin/weir run` into a directory, and verifies all output.

Figures are CPU seconds of the whole process, for 100,000 meters in 32 partitions on 4 vCPUs. The machine had a load average of 50 to 110 on
32 vCPUs, and equal runs differed by up to a half, so only large effects show. Each cell has one run at `ab1d20d` and one at `921fa1c`.

| Path | Records | Small, s | Ten times as large, s | Each further record, ns |
| --- | --- | --- | --- | --- |
| Protobuf from Kafka, for comparison | 3 and 30 million | 15.6, 15.5 | 34.2, 28.8 | 690, 490 |
| JSON from Kafka | 3 and 30 million | 15.3, 17.7 | 34.3, 40.7 | 700, 850 |
| JSON Lines files | 3 and 30 million | 17.0, 15.1 | 39.0, 40.8 | 810, 950 |
| CSV files | 3 and 30 million | 13.8, 14.8 | 33.2, 33.2 | 720, 680 |
| Directory output: each reading has its own window and row | 1 and 10 million | 16.4, 17.6 | 40.3, 47.7 | 2,700, 3,400 |
| Backfill: each reading is 30 days late and writes a row | 1 and 10 million | 14.6, 14.8 | 24.3, 37.6 | 1,100, 2,500 |
| Start-up to first commit and exit | 1,000 and 10,000 meters | 3.6, 4.2 | 5.6, 6.9 | |
| The same, wall time | | 1.9, 4.3 | 2.6, 3.5 | |

Ten times the input never costs more than 2.7 times the CPU, so no path grows faster than linearly in this range. The backfill's state fits
in memory here; `benchmarks/state/late-reads` measures late readings whose state does not.

The highest factor was 3.1 at `8b0ac06`, whose single runs were not kept, and 3.6 at `002c869`, for directory output (docs/performance.md; one run each,
at a load average of 15 to 25). It rose because the small run fell from 17.6 to 10.6 s; each further record still costs 3,100 ns.
A run at `e555ec4`, at a load average of 5 to 10, gave 2.8, so these differences are within the noise.

## Profiles

async-profiler, 10 million records, share of all samples at `ab1d20d`:

| Path | JIT compilation | Reading and decoding | Encoding and compressing rows | Largest other part |
| --- | --- | --- | --- | --- |
| JSON Lines | 49% | About 11% | Below 4% | Keyed tasks, 22% |
| Directory output | 31% | About 5% | 7% | Firing timers, 26% with their rows |
| Backfill | 27% | About 5% | 12% | Cache misses on archived windows, 15% |

The guess was that text decoding or JSON encoding would be the worst gap. Neither is. The directory row is the most expensive because each
record also opens a window, registers and fires a timer and archives the window; the sink's own work is about a tenth, and the profile is flat.

## The worst gap is warm-up, and it remains

Every path pays a fixed 11 to 14 CPU-seconds, which is as much as 15 million CSV records cost. Tried on 10 million JSON Lines at `ab1d20d`,
in user CPU seconds, two runs each:

| Variant | CPU, s | Result |
| --- | --- | --- |
| Default (four runs) | 21.7, 24.2, 24.5, 22.4 | |
| `FreqInlineSize=100` | 18.0, 18.9 | The launcher has lower inlining limits (throughput.md) |
| `InlineSmallCode=1000` (four runs) | 16.9, 23.9, 22.4, 19.3 | The same |
| JIT profiles in the start-up cache, trained on 3 million records | 19.0, 17.9 | Dropped: every other job would get the meter job's type profiles |
| No uncommon traps (four runs) | 18.1, 19.1, 18.3, 20.9 | Dropped: it slows long runs (throughput.md) |
| C1 only | 17.1, 18.0 | Dropped: it rules out peak speed |
| Ten times higher C2 thresholds | 35.5, 37.3 | Worse: threads stay longer in code that updates shared profiling counters |
| Lower C2 thresholds | 22.9, 28.9 | No gain |
| No on-stack replacement | 26.4, 31.5 | Worse |
| Six compiler threads | 20.5, 23.8 | No gain |
| No `VarHandle` guards | 21.6, 24.0 | No gain |

With the lower inlining limits, compilation fell from 31% to 20% of the directory profile, but the first table shows no gain beyond its noise.
What could close the gap is a start-up cache that each job trains for itself, or compiled code in the cache, which JDK 25 lacks.
