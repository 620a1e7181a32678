# The cost of a live event

**Problem.** A drain writes one row for 30 events and finds most rows dirty already. Under a live load nearly every event dirties a clean row, is copied into a snapshot,
and becomes an output row. `4bcc293` ran 140 to 156 k events per CPU-second at 200,000/s and a 1 s interval, and 287 k at 1,000,000/s and 5 s. The targets, 370 k and 750 k, **are missed**.

`bin/benchmark live` and `bin/benchmark orders` made the figures, and verified all of Weir's output. **The machine had 32 vCPUs and a load average of 20 to 180**, so equal runs
differ by a third, and only runs that were side by side can be compared. Unless stated, the warm-up was 35 to 50 s and the measurement 20 to 30 s.

With these changes, the new exchange, the plain job and short checkpoints, the default run at 200,000/s gave **220 k**, side by side with 148 k at `4bcc293`. That is one pair,
measured from 60 to 120 s; the median lag was 0.79 s against 0.91. Flink with its heap backend gave 36 k in an earlier run, whose rows were counted but not checked.

## Roofline

These are estimates in ns for each event, from loops that were timed alone and from byte counts. No run reached their sum.

| Step | ns |
| --- | --- |
| Fetch, CRC and LZ4 of the input | 35 |
| Decode, route, and update one row among millions | 95 |
| Shuffle, in large frames | 40 |
| One output row: JSON 70, and framing and LZ4 of 170 bytes 190 | 260 |
| One snapshot row: copy, sort and LZ4 | 140 |
| Writing about 120 bytes to the store, the local copy and the broker, at 1 GB/s | 120 |
| **Sum: 1.45 million events per CPU-second** | **690** |
| TLS on about 200 bytes, at an assumed 1.5 GB/s; loopback has none | 130 |

So the target of 750 k is half of the roofline. At 1,000,000/s the best run here took 2,700 ns, four times the roofline, on cores that were shared with other work.

## Profiles

async-profiler on one worker, share of its samples. "Before" is `cc64c34`. "After" also has the new exchange, and at 200,000/s the retirement of runs without compaction.

| Part | 200,000/s before | After | 1,000,000/s before | After |
| --- | --- | --- | --- | --- |
| Network threads, credits and waking tasks | 20 | 10 | 18 | 6 |
| JIT compilation | 16 | 21 | 7 | 10 |
| Kafka publication | 11 | 8 | 6 | 4 |
| Compaction | 9 | 0 | 0 | 0 |
| Writing snapshots | 7 | 12 | 10 | 14 |
| Staging and encoding rows | 7 | 13 | 17 | 24 |
| Dirty and marked sets, and their scan | 9 | 4 | 13 | 7 |
| Events per CPU-second of that run | 125 k | 203 k | 283 k | 365 k |

## Changes

| Change | Measured | Without | With |
| --- | --- | --- | --- |
| Row sets set their bits, and load scanned rows, in batches | Profile at 1,000,000/s, ns | 510 | 190 |
| The upsert table looks up rows in batches | The same, indexing only | 125 | 70 |
| Both, and short strings copied without an array | Side by side, one pair at 200,000/s | 176 k | 199 k |
| | The same at 1,000,000/s; the generators fell behind | 256 k | 292 k |
| `RowFormat.forRecord` does not box | One JSON row alone, ns | 119, 119, 135 | 80, 84, 141 |
| The JSON fast path takes strings, decimals, literals and unknown fields | One record of four strings alone, ns | 311, 326, 338 | 203, 237, 237 |
| That, and a usual time is parsed without `DateTimeFormatter` | The same with one time | 1,310, 1,346, 1,478 | 203, 208, 246 |

The bits of a row set are now plain words instead of a `BitSet`, so that a loop can load them first. That step was not measured by itself.

The untuned job, with 10 million events, ran 229, 254 and 205 k events per CPU-second, in turns with 125, 149 and 152 k at `4bcc293`. That includes the generated codecs,
and is a third less CPU, not the half that was the target. Its profile is flat: JIT compilation 23%, state and functions 35%, and reading JSON 10%.

## What failed

| Idea | Result |
| --- | --- |
| Decimal digits, eight at a time in one word and without branches (`d2fdc6f`) | 83, 83 and 85 ns for a row, against Jackson's 71, 72 and 74. Profiles blamed the digits for most of a row, but three of its five numbers are tiny. It was committed before it was timed alone, and then removed |
| Column names copied as words | 85, 90 and 92 ns against 83 to 85 |
| Objects aligned to 8 bytes instead of 64 | 177 k against 176 k at 200,000/s, side by side |
| Inlining in C1 | 179 k against 176 k, in the same run |
| LZ4 sequences written from the known column positions, with no search | Not built. It might save 100 ns a row, and add a fifth to its 32 bytes, which cost more on a real network |

## What remains

- **The collector's kernel time is the first touch of the old generation.** A checkpoint's rows and tables outlive a young collection, so a worker at 1,000,000/s promotes about 20 MB/s
  into pages that it has never used. In this virtual machine that took up to 5 ms for each MB: collections of 130 to 440 ms, nearly all in the kernel, beside ones of 25 ms that promoted as much.
  The collector's share varied from 3% to 21% between runs. It should end when the old generation has been filled once, which was not measured.
  `AlwaysPreTouch` would move the cost to the start of a worker, and a smaller initial heap would bring full collections. Neither was tried.
- **JIT compilation is a long tail.** After a minute a worker still compiles about 12 methods a second with C2, nearly all of them library and checkpoint code that runs some dozens of times a second.
  It was 19% of all CPU time from 60 to 120 s. Other thresholds would presumably only move the tail, and a job that runs for weeks does not pay it.
- A worker allocates 1,170 bytes for each event, half of them in small objects that take 64 bytes each.
- An upsert row is encoded twice, for the table and for the sink. Generated encoders could save at most the 3% that the first encoding takes. Columns were not built.
