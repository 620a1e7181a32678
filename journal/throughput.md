# Throughput of the drain

The target is 4 times Flink's events per CPU-second on a Kafka backlog of 256 million events: about 55 CPU-seconds where Flink takes 220.
**It is missed**; docs/performance.md has the final figures. All numbers here are CPU seconds of the whole process, for
1 million meters x 256 rounds on 8 vCPUs, from Kafka to Kafka. Output was checked only in the final comparison.

There were three ways to measure, and only numbers of one kind can be compared:

- **Alone**: one run on an otherwise idle 32-vCPU machine.
- **Three at once**: three variants on 8 vCPUs each of that machine, with the core sets rotated. This costs each run about 40% more CPU, probably
  because vCPUs share physical cores and the L3 cache.
- **Loaded**: on a machine with a load average of 40 to 100, with two variants at once or with a profiler. It shows only large effects.

## Changes that were kept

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

## Changes that were dropped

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

## What remains

A profile on the loaded machine, in ns of each event; the total is 670, against 490 when alone.

| Part | ns |
| --- | --- |
| Cache and TLB misses on the index and the 128-byte rows | 78 |
| Decoding and encoding the state value | 80 |
| The meter function, key selection and reading the batch | 100 |
| Combiner | 42 |
| Timers, window rows and checkpoint callbacks | 50 |
| LZ4, CRC and the Kafka cursor | 48 |
| Protobuf | 26 |
| Clock, screening and writing the shuffle | 71 |
| Fetching, mostly in the kernel | 30 |
| Snapshots, row encoding and publication | 39 |
| JIT compilation and garbage collection | 73 |
| Other | 33 |

The profile is flat: no part exceeds a sixth. The roofline's fused loop does decoding, routing and the state update in about 100 ns, because it has no object, codec or virtual call
between the steps. Weir pays those at each operator boundary of its general API. What could close the gap is a different contract, not tuning:
functions that take columns of a batch, state that is updated in place through a typed view, and a combiner on primitive columns.
