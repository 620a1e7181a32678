# The plain meter job

## Problem

At `4bcc293` the speed belonged to one job. It had each update twice, two Protobuf decoders, byte offsets and reused records, and a job with plain
records cost 2.7 times as much. The aim was a plain meter job at 3 times Flink's events per CPU-second: about 73 CPU-seconds for 256 million events.
**That is missed.** The plain job costs 10% more than `4bcc293`, and 13% more than the tuned job on the same engine.

CPU-seconds of `bin/benchmark drain`, alternating and verified. Each row is from another otherwise idle machine, so compare only within a row.

| Tuned job | | Plain job | |
| --- | --- | --- | --- |
| `4bcc293` | 104.6, 94.5, 105.5 | `a19c616`, in which three compiler commands named classes that had moved | 114.6, 104.6, 116.3 |
| On the engine of `61029ed` | 125.8, 114.0, 109.5 | `61029ed` | 132.8, 128.7, 127.1 |

In a live run the per-record path matters less. One loaded pair of `bin/benchmark live --rate 50000 --meters 750000 --cores 4 --workers 2 --partitions 8 --warmup 30s --duration 30s`
gave the task threads 1.97 of 14.6 CPU-seconds at `61029ed`, and 2.89 of 17.3 at `4bcc293`. That includes the changes to rows, snapshots and the exchange.

The other figures here are from a machine with a load average of 30 to 110: 500,000 meters x 192 rounds from Kafka to `discard://`, two or three tasks a stage,
with the variants running at the same time and without the start-up cache. Times in ns are for one event, from a CPU profile. Differences below 3% are noise.
The floor is `RooflineBenchmark`, at about 41 CPU-seconds without shuffle, timers, snapshots or output; the engine's JIT compilation and start-up take about 17 here.

## Steps

| Step | Against the tuned job in the same run | Where |
| --- | --- | --- |
| One general path in the function; generated codecs, input format and fixed-offset state | +26% | 10 objects for each event by the code; function 154 ns against 91 |
| A separate path for the usual reading, whose records reach no rare method | Not timed by itself | No object was removed: 620 bytes for each event |
| Compiler commands, and the default `InlineSmallCode` | +23% and +32% | Function 123 and 132 ns against 78. The JIT reached its node limit inside the state accessor |
| `sun.misc.Unsafe` behind constant handles, with those commands | +15% | Function 78 and 81 ns against 72; 5 of its 6 objects are removed |
| A copy of the record loop for each function | +6 to +13% | The feeder's record is removed too. Function 52 to 77 ns against 62, depending on the compilation |
| A new window or period starts in a step of its own; a generated Protobuf decoder; `InlineSmallCode` as before | +1% | All 7 objects are removed in both runs that were checked. Two readings remain, 186 bytes in all |

The last row's +1% was one run, and too good: later runs of the same code showed +10%, as the idle machine did.

| Change by itself, on the final code or close to it | Without | With |
| --- | --- | --- |
| The `dontinline` commands and the forced inlining of small accessors | 73.1 s | 67.9 s |
| `Unsafe` instead of `MemorySegment` | 72.3, 70.3 s | 69.1, 68.2 s |
| Huge pages from an arena's first 2 MiB instead of its first 8 | 71.1 s; misses 46 ns | 70.4 s; 45 ns. Within the noise |
| Allocation prefetch 512 bytes ahead, for writing | 68.7, 68.4, 72.0, 75.5 s | 66.7, 67.2, 71.0, 74.4 s |
| The Protobuf decoder as one compilation unit | 71.0, 74.4 s | 70.5, 72.9 s |

## What decides whether a record is allocated

The wrong guess was that a constant method handle is enough. The handle is inlined, but each of these kept the records on the heap:

- **`InlineSmallCode`.** A method that allocates three records is compiled by itself first, is then too large to inline, and so allocates them for ever.
  The generated accessors are therefore forced inline. A job's own helper around `getValueOrDefault` has the same fate, so the usual path calls it directly.
- **The node limit.** One `MemorySegment` access parses to about 1,000 nodes, and C2 stops inlining at 18,000. One read of the meter's state used them up. Slicing
  a segment first did not help. The earlier decision against `Unsafe` (throughput.md) is reversed for this reason. It is used only where the JVM allows it without
  a warning, and `MemorySegment` remains as the other branch of `AddressAccess`.
- **The first round's profile.** While every key is new, the usual path looks cold, and its small methods stay calls. `MinInlineFrequencyRatio=0` cured that
  (function 52 ns against 77), but is a diagnostic flag. Instead the job starts a window first and then takes the usual path, and the flag gains nothing any more.
- **Merges.** A record that comes from either of two branches is allocated. `getValueOrDefault` therefore writes the default to scratch memory and reads it back.

So speed still depends on the shape of the function: it has one method for the usual reading and one for all others. Both use the same `addReading` methods.

## Protobuf

| Decoder, with the record's construction | ns | The tuned one in the same run |
| --- | --- | --- |
| A table by tag, and one load for each varint | 48 to 54 | 28 |
| The same, with the boundaries from one bit mask | 45 | 25 |
| All fields in order, in a loop over the schema | 50 to 55 | 29 |
| The same, unrolled by a chain of handles (chosen) | 41 to 47 | 28 to 31 |

Absent fields were first planned as nullable boxes, which is five more objects unless all of the validation is inlined. A sealed interface needs none: a heartbeat is another record.

## State

A list of open windows in the state record would not have a fixed size. Separate states for the period and the window need 132 bytes with a second open window, and the
row must stay within 128. So the fixed record has the latest window, in 66 bytes where the old one had 61, and earlier open windows are a map in the same row, in the compact
encoding. That also removed the limit of 8 open windows. A full closed window takes 15 bytes instead of 13: one for the field count, and one because its mask is a varint.

A value does not carry its schema, so a changed encoding needs a new state name. A converter that runs at each read could not spread one old value over two states, so the migration
runs once, before a key's record or timer. Time maps cannot be scanned, and are converted when they are read. Two jobs that `4bcc293` had saved near a month's end, one with more than 8 open windows,
continued under this code with all output checked.

## Dropped

| Idea | Result |
| --- | --- |
| `Unsafe.copyMemory` for keys and rows | 73.3 and 71.8 s against 72.0 and 70.7 |
| A check of the row's first slot before the search | 72.0 and 75.5 s against 73.4 and 73.5 |
| A young generation of 24 MiB | The tasks gained nothing, and the collector took 32 ns instead of 7 |
| Inlining in C1 again | 72.2 and 69.7 s against 69.1 and 68.2 |

## What remained after the first pass

The plain job pays for two readings on the heap (about 15 ns in the decoder), for the map of open windows (up to 10 ns) and for more JIT compilation. Reused records and
`editInPlace` stay in the API while `benchmarks/tunedmeter` is faster: `weir run tuned-meter --jar benchmarks/target/weir-benchmarks-*.jar`.

Batches through the operators, and windows that close in bulk, were not built. Opening and closing windows takes about 40 ns of a task's 390, cache misses on the batch, the index and the
rows 65, and writing the shuffle 40. Removing the first entirely would not reach the target.

## Second pass

Equal runs on the loaded machine differed by 10%, which hides any one change. So three variants ran at once on 4 vCPUs each, rotated, under a CPU profiler, on 1 million meters x 192 rounds
from Kafka to Kafka. The parts of a profile repeat within about 3% once they are scaled by the time of LZ4 decompression, which was 18 to 23 ns. Times are ns for one event. These runs were not verified.

`perf` samples over a disassembly, and the JIT's log, showed three things that the first pass had missed:

- The shuffle's write was 240 instructions. Each field checked the array's capacity, and the call that grows it made the JIT spill all values around each check.
- The meter function still reached the node limit, because each `getValueOrDefault` held a second copy of the record's writer, for the default. The feeder's record was therefore allocated again.
- Warm-up is a quarter of the run: on 8 vCPUs, 67 ns of compilation, 47 in code with profile counters and 17 in the interpreter. The JDK's class generator was among the optimizing compiler's largest methods.

| Change by itself | Part | Without | With | CPU-seconds without | With |
| --- | --- | --- | --- | --- | --- |
| A record writer for each shuffle, and one capacity check for a record of primitives | Shuffle | 54, 56 | 27, 27 | 107.5, 99.2 | 103.6, 93.7 |
| The default is copied out of line (in the same runs) | Record loop and function | 103, 99 | 103, 94 | | |
| Usual Protobuf fields in a class without conversions (in the same runs) | Decoding | 37, 38 | 39, 38; no gain | | |
| No optimizing compilation of the class generator, and no inlining of per-step methods | Compilation | 62, 67 | 56, 58 | 101.1, 104.5, 105.6 | 96.1, 100.2, 102.8 |
| No compressed references | Optimized code | 339, 324, 320 | 311, 303, 295 | 117.8, 109.1, 106.9 | 114.1, 111.5, 108.4, without the start-up cache |

throughput.md had dropped the last one for no gain. It had compared totals, in which the flag also loses the start-up cache unless that is trained with it.
With objects aligned to 64 bytes, a compressed reference is shifted by 6 bits, which no addressing mode does, so each one costs an instruction and a cycle.

| Dropped | Result |
| --- | --- |
| No type profiles of arguments (`TypeProfileLevel=0`) | 118.3 s against 111.5 |
| Six compiler threads | Warm-up 38 against 40 ns, and compilation 81 against 68 |
| Code without counters while the compiler's queue is long (`Tier3DelayOn=1`) | Warm-up 43 against 41 |
| Fewer loop optimizations | Compilation 68 against 66 |
| No AVX-512 | 95.4, 101.5 and 101.1 s against 107.9, 103.6 and 93.7 |
| No compact headers, on top of full references | Optimized code 312, 297 and 289 against 311, 303 and 295; too little for larger objects |
| 2 MB in flight instead of 16, to stay in the cache | 105.2 and 111.9 s against 111.2 and 104.6 |
| Loading the row of the record after the next | Record loop 127 and 126 against 128 and 114 |
| A real prefetch instruction, tried in C | A random row costs 10 to 14 ns with it, and 13 to 21 with the loads that Java has. Not worth native code |
| Skipping the shuffle | [partitioned-input.md](partitioned-input.md) |

The tuned job is still ahead: 88.0, 94.2 and 93.5 s against 96.1, 100.2 and 102.8, before the change of references. It saves 10 ns in decoding and 19 in the record loop, where the plain job allocates a reading and runs its
constructor's checks, once on each side of the shuffle. The JIT cannot remove either object, because a rare path passes it to a method that is not inlined. So the tuning APIs stay.
The tuned job now takes its rows, calendar, parameters and feeder function from the plain one.

### The untuned job

A profile of `bin/benchmark orders` had 3,250 ns for each event. These parts were changed; their own gains were not timed separately.

| Part | ns before | Change |
| --- | --- | --- |
| String keys | 200 | A key was encoded and hashed for the prefetch, again for the selection, and hashed for each look-up and insertion. The group now keeps its entry keys and their hashes |
| Moving the live rows out of a page | 197, of which 110 were misses on the index | The slots of 64 rows are loaded together |
| Decoding strings | 195 | ASCII is copied once. In a loop of its own that took 18 ns against 32 |
| Instants | 106 | Fixed positions instead of a loop over a template |
| The status that `weir run` polled every 25 ms | 32 | The pause grows with the job's duration |

For writing a short string, the loop over its characters (13 ns) beat `getBytes` with a copy (17) and two forms of a check with a bulk copy (28 and 30).

The result was measured with `bin/benchmark orders --repeats 3 --checkout old=DIR`, on the loaded machine, with all output verified. The figures are thousands of events per CPU-second.

| Events | `4bcc293` | This engine | CPU time, by the medians |
| --- | --- | --- | --- |
| 20 million | 196, 203, 180 | 371, 434, 391 | 50%. The target of half is just met; the pairs are 53%, 47% and 46% |
| 1 million | 59, 53, 56 | 73, 65, 63 | 86%. **Missed**: such a run takes 15 CPU-seconds, of which the large run's rate explains 2.6 |

Nexmark kept its ratios to Flink. In two runs of `benchmarks/nexmark/compare --concurrent --parallelism 3` on 12 vCPUs, with equal checksums,
the queries 3, 5, 8 and 11 had 2.5, 3.6, 2.5 and 5.6, against 2.2, 3.5, 2.2 and 4.5 at `5aae718` on 6 vCPUs.

### Result for the meter job

**The target of 3 times Flink is still missed.** These are CPU-seconds for 192 million events on 8 vCPUs of the loaded machine, in turns. The last run of this engine was verified.

| `a82cd0e` | About `c1ca2a5`, with the changes to timers, rows and snapshots | Flink | Ratio to Flink |
| --- | --- | --- | --- |
| 105.8, 101.6, 90.6 | 98.9, 95.4, 88.5 | 230.0, 212.6, 202.1 | 2.3, 2.2, 2.3 |

That is a gain of 2 to 7%, and less than the sum of the single gains. Run at the same time on 6 vCPUs each, the two took 110.2, 115.8 and 127.5 s against 99.7, 111.0 and 109.9, which is 4 to 14%.
The wrong guess was that the gains would add up. Some of the shuffle's time reappeared in its callers, which suggests that it had included stalls that now fall on the next instruction.

| Part of the fastest of those runs | ns | Bound by |
| --- | --- | --- |
| Compilation, and start-up outside the tasks | 60 | The JIT; a job that runs for weeks does not pay it |
| Fetching, CRC, LZ4 and Kafka's record headers | 57 | The input's bytes |
| Protobuf and the reading's construction | 34 | About 250 instructions |
| Clock, screening and writing the shuffle | 58 | Instructions, and stores to lines that another core has read |
| Cache misses on the batch, the index and the rows | 57 | Memory latency |
| Reading the batch, the function and the sum | 110 | About 600 instructions |
| Timers, snapshots and output | 68 | |
| Collector, scheduling and other | 33 | |

Of these 477 ns, 52 were spent in code that was not optimized yet. The target allows about 370 on this machine, and `RooflineBenchmark` took about 160 on an idle one.
No part is more than a quarter, and the tuned job, which allocates no reading, is within 10% of the plain one. So the rest of the gap is in calling a function for each record, and in the JIT's warm-up.
Closing it would take functions on columns, which a plainly written job does not have.
