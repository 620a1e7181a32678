# State: the hot path

## Problem

The budget is about 45 ns for each record: select, read, write and mark a 64-byte value. `benchmarks/state/run access` measures that together
with its own key generator and codec, one timer and one history entry for each 60 records, and checkpoints. See `state-layout.md` for
the machine. `p5` is the 5th percentile of slices of 16,384 records, which comes closest to an idle machine.

| Keys | p5, ns | Task thread, ns | Process, ns |
| --- | --- | --- | --- |
| 1,000 | 51, 52, 53 | 76, 77, 83 | 88, 90, 99 |
| 1,000,000 | 86, 91, 96 | 144, 166, 170 | 184, 220, 222 |

**The budget is missed** by these figures. They include the benchmark's own work, which was not measured apart. In the same minutes
a loop that only increments one word of a random row in 18 MB took 60 to 145 ns for each record.

## Changes, each by itself

| Change | Before | After | Kept |
| --- | --- | --- | --- |
| A fired timer leaves the index at once and its tombstone goes to a log; the freeze had looked each one up again | Freeze of 1 million keys: 170 to 300 ms | 19 to 71 ms | Yes |
| Three prefetch passes, with the probe loop apart from the two that miss the cache (same commit) | Task 176 to 240 ns | 143 to 187 ns | Yes; within the noise |
| Remember the selected row's address and the last slot | p5 58, 58, 59 | 48, 50, 61 | Yes |
| Codecs read native memory, not a copy | p5 48, 50, 61 | 51, 52, 53 | Yes. No gain, but a codec can no longer read past its value |
| Batches of 32 timer and history writes, and 8-byte keys copied as one word; one timer for each record | p5 198, 231, 263 | 150, 164, 193 | Yes |
| `sun.misc.Unsafe` in place of `MemorySegment`; 1 million keys | p5 86, 91, 96 | 72, 85, 106 | No. It gained 10 ns at 1,000 keys, did not shorten the first freezes, and is deprecated for removal |
| A `VarHandle` in place of `MemorySegment.get` | p5 86, 91, 96 | 89, 102, 104 | No |

Codecs still write to a heap buffer that is then copied. Writing in place was not tried: a codec that throws would leave half a value.

A wrong guess: the flat profile suggested that the host had disabled speculative store bypass. A loop in C showed that it had not.
