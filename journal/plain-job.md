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

## What remains

The plain job pays for two readings on the heap (about 15 ns in the decoder), for the map of open windows (up to 10 ns) and for more JIT compilation. Reused records and
`editInPlace` stay in the API while `benchmarks/tunedmeter` is faster: `weir run tuned-meter --jar benchmarks/target/weir-benchmarks-*.jar`.

Batches through the operators, and windows that close in bulk, were not built. Opening and closing windows takes about 40 ns of a task's 390, cache misses on the batch, the index and the
rows 65, and writing the shuffle 40. Removing the first entirely would not reach the target.
