# Throughput of the drain

The target is 4 times Flink's events per CPU-second on a Kafka backlog of 256 million events: about 55 CPU-seconds where Flink takes 220.
**It is missed**; earlier-performance.md has the final figures. All numbers here are CPU seconds of the whole process, for
1 million meters x 256 rounds on 8 vCPUs, from Kafka to Kafka. Output was checked only in the final comparison.

There were three ways to measure, and only numbers of one kind can be compared:

- **Alone**: one run on an otherwise idle 32-vCPU machine.
- **Three at once**: three variants on 8 vCPUs each of that machine, with the core sets rotated. This costs each run about 40% more CPU, probably
  because vCPUs share physical cores and the L3 cache.
- **Loaded**: on a machine with a load average of 40 to 100, with two variants at once or with a profiler. It shows only large effects.

## First pass: changes that were kept

| Change | Measured | Without | With |
| --- | --- | --- | --- |
| Tasks stay on their threads (task-scheduling.md) | Three at once | 219, 212, 214 | 186, 191, 196 |
| The combiner merges in runs of 128, so that its cache misses overlap | Three at once | 195, 208, 224 | 186, 191, 196 |
| No boxed key, and the meter's state is decoded into reused objects | Three at once | 209, 199, 208 | 186, 191, 196 |
| Smaller JIT inlining limits | Alone | 134, 144, 182 | 133, 122, 122 |
| Protobuf fields are located in parallel from one bit mask | Three at once | 196, 180, 167 | 182, 187, 184 |
| | Loaded profile, decoder only | 46 to 58 ns | 26 ns |
| Objects aligned to 64 bytes | Loaded profile, one run | 211 | 186 |
| Conditional card marks | Loaded profile, one run | 186 | 181 |
| Local batch arrays are reused, and a local window is at most 256 KiB | Loaded, two pairs | 154, 151 | 146, 142 |

The Protobuf change and the card marks show no gain beyond the noise in the total. The direct Kafka reader and writer were there from the
start; kafka-reader.md and kafka-writer.md compare them with the stock clients.

**False sharing was found last, and had disturbed every earlier comparison.** Equal runs took 134 and 182 s. Profiles blamed trivial
methods, a different one each time: a key selector with 29 ns, a codec's bridge method with 19 ns, `BatchReader.readRecord` with 37 ns. The first guess, a
stall on allocation, was wrong. Each of them reads the header of an object that all tasks share, and the copying collector had put that object next to one task's
mutable position. With aligned objects, `readRecord` fell to 5 ns and `ShuffleWriter.writeRecord` from 34 to 9. The price is heap: a
small object takes 64 bytes. State is off-heap, so only buffered rows grow.

Together, and alone on the machine, these changes took the drain from 151, 162 and 147 s at `baseline` to 127, 129 and 126 s: 16% less, far below the
product of the single gains. Those were measured under contention, which magnifies cache effects. The total also includes the credit changes of alignment.md.
Flink, given the object alignment and card marks too, took 211 s in one run, against 204 to 251 s without them.

## First pass: changes that were dropped

| Idea | Measured | Result | Why it was dropped |
| --- | --- | --- | --- |
| Higher thresholds for C2, to compile less | Three at once | 460, 444 against 186 to 196 | Code with profiling counters is very slow when 8 threads update the same counters. Warm-up costs more than compilation. |
| No uncommon traps, to avoid recompilation | Three at once | 207, 213, 228 against 186 to 196 | Slower code |
| C2 only | Three at once | 176, 176 against 186 to 196; with small inlining 209, 185, 179 against 182 to 187 | No gain on top of small inlining, and a cold worker would recover in the interpreter |
| Larger inlining limits | Three at once | 231, 227 | Slower |
| No loop optimizations in C2 | Three at once | 170, 171, 174 against 182 to 187 | 7% for this job, but users' numeric loops would lose vectorization |
| A 96 MiB young generation, to stay in the cache | Three at once | 233, 206 | Queued batches survive and are copied |
| Only two task threads for the first 4 or 8 s of work | Three at once | 174, 176, 194 and 174, 186, 196 against 182 to 187 | Within the noise |
| `sun.misc.Unsafe` instead of `MemorySegment` and `VarHandle` | Two at once | 153, 170, 182 against 166, 175, 195 | 6%, from an API that the JDK is removing and warns about |
| JIT profiles in the start-up cache, trained on the meter job | Loaded, one pair | 142 against 158 | It needs a broker in the build, and would give every other job the meter job's type profiles |
| Prefetching 64 keys at a time instead of 256 | Loaded, two pairs | 178, 174 against 161, 173 | No gain |

## The redesign

After the first pass the drain took 127 s, and its profile was flat: 670 ns for each event on the loaded machine, of which no part exceeded a sixth.
Every operator boundary cost an object, a codec and a call. The second pass changed the contract, so that a usual reading allocates nothing.

The machine has no hardware counters. Two tools took their place. The time of LZ4 decompression, which no change touches, shows how contended a run was.
And `perf` samples over a disassembly of the compiled methods showed what the JIT had made.

On the idle machine, the two passes together took the drain from 170, 199 and 164 s at `baseline` to 106, 106 and 99 s, which is 2.1 times Flink's efficiency.
The loaded profiles had predicted 83 s, from a wrong guess: that an idle machine would again take 30% less CPU than a loaded one.

Each row below is the final code with one change switched off, against the final code; both ran at once on 5 vCPUs each of the loaded machine, in three pairs.

| Change | Without | With | Median gain |
| --- | --- | --- | --- |
| Rows of whole, aligned cache lines; a meter's row never moves | 137, 144, 130 | 117, 135, 113 | 13% |
| `editInPlace` instead of decoding and encoding the value | 126, 128, 136 | 117, 107, 127 | 7% |
| No inlining in C1 (`C1MaxInlineSize=0`) | 92, 104, 101 | 86, 100, 92 | 7% |
| Reused records in the source, the keyed task and the function | 136, 133, 136 | 131, 129, 131 | 4% |
| `sumRecords` instead of the combiner, and its record reused | 128, 135, 137 | 127, 134, 129 | 1% |
| Kafka record headers read from one word | 141, 126, 137 | 126, 145, 138 | Within the noise; 27 to 10 ns in profiles |

Smaller changes were seen only in single profiles:

| Change | Without, ns | With, ns |
| --- | --- | --- |
| The loop that touches rows calls no accessor | 104 when the JIT left the calls | 22 to 29 |
| A prefetched row is selected without setting its key | 154, keyed task | 139 to 152 |
| Timer rows are not collected while their timestamp fires | 6 | 2 |

What went wrong on the way:

- **The first version was slower**: 205 s against 193 s. It merged each record into the combiner at once, because a reused record cannot wait in a run. The table had
  seemed small, with 1,000 feeders, but partitions drift up to 10 minutes apart, and its misses cost 100 ns. `sumRecords` copies three numbers into the run instead.
- Touching two words of a row instead of three exposed that rows were not aligned: the middle cache line missed later, for 35 ns.
- Instruction counts were guessed 2.5 times too low. The loop over Kafka record headers had 160 instructions, and the whole path about 1,800, at two a cycle.
- C2 compiles a method with the profile of the first round, when every key is new. It then took the loop that touches rows for cold, and left a call in it, so that
  no misses overlapped. Each such loop is now a method of its own.
- C1 inlines `MemorySegment.get` with its profile counters, which all threads share. That made code that runs rarely, such as a window close, several times slower.
  A directives file for the two accessor classes gained as much as the flag, but makes the JVM print a line at each start.

| Dropped | Result, loaded |
| --- | --- |
| Sorting a task's input by key range, for locality | In C, a random 128-byte row costs 17 ns, one within 256 KiB 13, and one that is used four times 9. The sort would cost more |
| Decoding Kafka records in a loop of their own, by itself | No gain; it was kept as the base of the one-word headers |
| `sun.misc.Unsafe`, again | 466 and 491 ns against 466 to 523 |
| JIT profiles in the start-up cache, again | 105 and 104 s against 105 and 113 |
| No compressed references | No gain |
| Clearing a batch ahead of its writes | Shuffle 30 and 31 ns against 32 |
| Half the inlining limits | C2 takes 23 ns instead of 38, and the compiled code 13 more. Even at this size, and a loss for a job that runs for weeks |
| No loop unswitching, peeling or splitting; no on-stack replacement; higher thresholds | 462 to 469 ns against 462 |
| A drift of 3 minutes | No gain |

### `BatchWriter` as the codec's output

The redesign gave `BatchWriter` its own copy of the write methods of `ByteArrayOutput`, so that the compiled write of a record had no call that grows the array.
That step was later measured by itself, with `bin/benchmark drain` in six alternating pairs, alone, and with all output verified.

| Variant | CPU s | Median |
| --- | --- | --- |
| Own methods (`5aae718`) | 134.9, 104.5, 105.5, 103.8, 114.0, 113.8 | 109.6 |
| `ByteArrayOutput` (the same with the change of `9ba6443`) | 128.8, 103.1, 92.0, 104.8, 114.8, 113.5 | 109.1 |

The host withheld CPU during the first pair. The copy gained nothing, and was removed.

## What remains

`RooflineBenchmark` drains the same topic with only what any engine must do for an event: fetch, decode, update one row and one sum, in loops over primitive
arrays. It has no shuffle, timers, snapshots or output. On the loaded machine it took 47 s, twice, where Weir took 124 s. earlier-performance.md has both from an idle machine.

A profile on the loaded machine, in ns of each event; the total is 445, of which that benchmark accounts for about 185.

| Part | ns |
| --- | --- |
| Fetching, CRC and LZ4 | 46 |
| Kafka record headers and Protobuf | 40 |
| Clock, screening and writing the shuffle | 57 |
| Cache misses on the batch, the index and the rows | 68 |
| Reading the batch, the meter function and the sum | 84 |
| Opening and closing windows: timers, the archive and usage rows | 52 |
| Snapshots, billing rows and publication | 22 |
| JIT compilation | 46 |
| Start-up, garbage collection, scheduling and other | 30 |

Functions on columns were not built. From the instruction counts they would save about 80 ns, a sixth, and leave the target missed. They would also need a second
form of each usual-case function: the clock, the screen, the key, the codec and the update. The larger remainder is work that the roofline leaves out, and JIT
compilation, which a run of 12 s does not amortize and a job that runs for weeks does.

## The timer prefetch and downloads on demand cost the drain nothing

`bin/benchmark drain --meters 1000000 --rounds 256`, alternating, all verified: `b2b0cce` took 135.6, 134.9 and 136.5 CPU-seconds, and `084b3f4` 136.4, 134.0 and 131.6.
Both are above the 99 to 106 of `7e1e93e`. The machine instance and the generator differ, and neither Flink nor `7e1e93e` ran beside them, so the cause is not known.

They later ran beside each other on the independent generator's input, on an idle machine: `7e1e93e` took 117, 104 and 108 CPU-seconds, `aa1ce04` 126, 109 and 109,
and Flink 253, 228 and 214. So the code explains little of that gap, although `aa1ce04` was 1 to 7% slower in each pair. The earlier comparison had 106, 106 and 99 against
Flink's 224, 223 and 226, and 2.14 times its events per second; this one has 1.92 times.
