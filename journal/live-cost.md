# The cost of a live event

**Problem.** A drain writes one row for 30 events and finds most rows dirty already. Under a live load nearly every event dirties a clean row, is copied into a snapshot,
and becomes an output row. `4bcc293` ran 140 to 156 k events per CPU-second at 200,000/s and a 1 s interval, and 287 k at 1,000,000/s and 5 s. The targets, 385 k and 750 k, **are missed**: the [second round](#second-round) ends at 285 k and 545 k.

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

## What remained after the first round

- **The collector's kernel time is the first touch of the old generation.** A checkpoint's rows and tables outlive a young collection, so a worker at 1,000,000/s promotes about 20 MB/s
  into pages that it has never used. In this virtual machine that took up to 5 ms for each MB: collections of 130 to 440 ms, nearly all in the kernel, beside ones of 25 ms that promoted as much.
  The collector's share varied from 3% to 21% between runs. It should end when the old generation has been filled once, which was not measured.
  `AlwaysPreTouch` would move the cost to the start of a worker, and a smaller initial heap would bring full collections. Neither was tried.
- **JIT compilation is a long tail.** After a minute a worker still compiles about 12 methods a second with C2, nearly all of them library and checkpoint code that runs some dozens of times a second.
  It was 19% of all CPU time from 60 to 120 s. Other thresholds would presumably only move the tail, and a job that runs for weeks does not pay it.
- A worker allocates 1,170 bytes for each event, half of them in small objects that take 64 bytes each.
- An upsert row is encoded twice, for the table and for the sink. Generated encoders could save at most the 3% that the first encoding takes. Columns were not built.

## Second round

It started from `a82cd0e`. These runs had an otherwise idle machine, storage in memory and 16 tasks, and the two builds ran at the same time on disjoint vCPUs. They include the
[typed staging of Kafka rows](window-close.md) and the compiled shuffle writers. In the first run of each row the host kept the vCPUs waiting about five times as long as in the others.

| Thousand events per CPU-second | `a82cd0e` | `fdbcc9f` | Target |
| --- | --- | --- | --- |
| 200,000/s, 3 M meters, 1 s | 207, 240, 246 | 249, 285, 286 | 385 |
| 1,000,000/s, 9 M meters, 5 s | 470, from an earlier series | 458, 535, 554 | 750 |
| 2,000,000/s on 8 real workers with TLS; one run each, the second with zstd and half the interval | 250 | 278 at `3cbbd27` | 600 |

The check of the output did not finish within the time limit in the first run at 200,000/s and in those at 1,000,000/s. It passed in the others, and in another run at 1,000,000/s.

### Changes

All other figures come from a machine with a load average of 20 to 90, where equal runs differ by up to a tenth. So each change's own gain is a share of one worker's profile, or a loop timed alone.

| Change | Measured | Without | With |
| --- | --- | --- | --- |
| Kafka records are written as LZ4 sequences: names, headers and unchanged values are matches with the previous record (`Lz4RecordEncoder`) | Profile at 1,000,000/s, ns | 480 | 275 |
| | Alone, ns for a young and an aged billing row | 239, 340 | 146, 199 |
| | Its price, in bytes for those rows | 29, 47 | 36, 59 |
| State blocks of equal-length entries store only the bits that vary (`BitPacking`) | Profile at 200,000/s, ns of compression | 90 | 60 |
| Between machines, shuffled batches are packed likewise (`BatchPacker`) | Bytes between workers, relative to the input's | 0.56 | 0.21 |
| | Its price: ns to pack and unpack, less the kernel's saving | 0 | 90 |
| A sparse row set is a list, not bits | Profile at 200,000/s, % for adding and taking rows | 5.3 | about 2 |
| An upsert stream's getters are constants of a generated class (`ColumnWriter`) | Profiles with TLS at 2 s, of two runs; % for encoding a row | 4.0 | 1.1 |
| The staged form reads decoded upsert rows without getters, and varints take one word | Profile at 1,000,000/s, % | 4.1 | 2.1 |
| The sorter uses addresses, not a `MemorySegment`, whose inlining varied between runs | Profiles at 1,000,000/s, %; the last at 2 s | 2.0 and 6.0 | 1.7 |
| Short values are copied by words. Presumably the bulk copy's last vector touched a line that was not prefetched | The same | 2.1 | below 0.9 |
| The coordinator and ZooKeeper of a local cluster use only C1 | Their CPU-seconds in the minute, side by side | 5.8, 6.2 | 4.0, 4.4 |
| A refused verification of a transaction does not discard the known leaders | Profile at 500,000/s, % | 0.5 | 0.1 |

- Packing batches is a loss of 2.5% on loopback, so it is off there. The real machines pay about 10 ns for each byte, which would make it a gain of 200 ns; it was not run there by itself.
- The writers of one transaction that reach one broker at once collide in its verification, which answers the earlier one with `NOT_ENOUGH_REPLICAS`.
  With one broker each worker sent 1.4 requests again in each checkpoint. That still happens, but without a metadata request.

### What failed, or was not worth its price

These are CPU-seconds in the minute at 200,000/s, out of about 52, for variants that ran side by side.

| Idea | Result |
| --- | --- |
| C2's thresholds 20 times as high | The compilers fell from 9.6 to 3.3, and all else rose by 9, because code stays in the profiled tier |
| The same up to 10 times, with inlining in C1 and lower thresholds for it | The compilers fell by 4.4, and all else rose by 3.5 |
| Lower thresholds, so that compilation ends sooner | The compilers rose by 2.5, and all else fell by 3 |
| Lower thresholds for C1 only | About 1 less, which is within the noise |
| A directive that keeps Kafka's clients, Netty, the AWS SDK, streams and the checkpoint code from C2 | The compilers fell by 2.1, and all else was unchanged. Rejected: it gains 4% for some minutes, and leaves that code slower for weeks |
| Training data in the AOT cache, which makes the JVM keep cold methods in C1 without profiling | No clear gain. The delay applies only to methods that the training run compiled, and that run has no Kafka and no network |
| A send window of at least 512 KiB for each link, so that a fetch needs no credit | Network and timer threads fell by 1.3. Rejected: those bytes are ahead of the barrier when a task slows down |
| A first direct LZ4 encoder, on `ByteArrayOutput` and with literals that moved when their length was known | 175 ns against 239, so it was rewritten around one call for each sequence |
| Eight digits in one word again, now that unchanged tiny values are skipped | 188 to 203 ns for an aged row, against 174 to 196 with Jackson. It was in `fdbcc9f`, and was removed again |
| The direct encoder's literals copied by words | No clear gain |
| Prefetching in the scan for retirement | Kept, but 3.1% against 4.1%: the scan reads four rows for each change, and is bound by memory |

### The roofline, with measured steps

The first roofline assumed loops that run alone, with their data in the cache. These are ns for each event at 1,000,000/s: the threads' CPU time on the idle machine,
divided by the shares of the latest profiles.

| Step | First estimate | Measured |
| --- | --- | --- |
| Fetch, decompress, decode and route | 80 | 200 |
| Shuffle: network and timer threads | 40 | 95 |
| Update one row among millions, and the feeders | 50 | 350 |
| Find the changed row again, copy it, and scan for retirement | 40 | 140 |
| Sort, pack and store the snapshot | 160 | 250 |
| Callback, upsert table and staging | none | 290 |
| Kafka records and their requests | 320 | 330 |
| Compilers, collector, coordinator and ZooKeeper | none | 180 |
| **Sum** | **690** | **1,835** |

No step is above a fifth, and no method above 6%. An event's row is loaded from memory three times: for the update, for the copy and for the sorted write.
Its output is encoded three times: for the upsert table, for the store and for Kafka. Reaching 750 k needs 500 ns less. The two candidates are a stream whose callback
promises one row for each key and so needs no upsert table (about 150 ns), and a snapshot that is not sorted (about 100 ns); neither was built.

At 200,000/s an event takes 3,500 ns. About 1,800 are the steps above, 600 are the compilers, and 1,100 do not depend on the rate: each worker wakes threads 400 times a second, for fetches,
credits, heartbeats and checkpoints, at about 100 µs each in this virtual machine. Without any compilation the result would be 345 k.
One run that was measured from 240 to 300 s, on the loaded machine and with a profiler, gave 325 k, with 2.6 CPU-seconds of compilation instead of 7.3.

## Fixed costs

Four workers with 16 tasks, Kafka and MinIO, a 1 s interval and 2,000 events/s, from 60 to 120 s at a load average of about 70, after the [change to plain S3 requests](snapshot-stores.md).
The cluster used 387 ms of CPU time in each second, so it is **not nearly free**. No part but the compilers exceeds an eighth, and a wake-up costs 0.1 to 0.4 ms with its work.

| Threads | ms in each second | Wake-ups in each second |
| --- | --- | --- |
| The workers' compilers, whose work ends with time | 142 | 122 |
| Snapshots and publication; S3 requests | 48; 8 | 120; 8 |
| Tasks; Kafka fetchers | 33; 32 | 385; 141 |
| Control; network; timers; pings | 25; 18; 10; 8 | 123; 81; 98; 44 |
| Coordinator; ZooKeeper | 37; 18 | About 240 each |

| Idea | Result, side by side |
| --- | --- |
| A task that was idle for 10 ms joins the thread that was active last | The task threads woke 266 times instead of 385, and used 27 ms instead of 33; at 200,000/s, 219 instead of 228. Not kept: its effect on a drain and on the lag was not measured |
| The leader renews its record without reading it first | ZooKeeper and the coordinator used 47 ms instead of 55. Not kept: it changes the schedule of every simulation, and two fixed seeds then failed, one with objects that were never collected. Their causes were not found |
| Binary control messages | Not built. Encoding and decoding JSON is 2% of such a worker's profile, and under 1% at 200,000/s |

## All changes since 2600439c together

Several sinks, nullable columns, bulk timers and the hot-key sampler had only been timed one by one. The commits ran alternately on an idle machine, each with its own benchmark, with `--skew 0.01 --seed 9173` and verified output.

| Thousand events per CPU-second | `2600439c` | New | Change of the median |
| --- | --- | --- | --- |
| `live --cores 6 -- --parallelism 16`, from 60 to 120 s; `768abfdc` | 295, 290, 287 | 294, 307, 316 | +6% |
| `drain`; `751ab6d2` | 2,349, 2,480, 2,370 | 2,512, 2,307, 2,346 | -1% |

Both pairs of ranges overlap, so the features cost nothing measurable, and **the target of three times the live figure is missed**. In the first live run of `2600439c`, the vCPUs waited 71 s for the host, against at most 3 s in the others.

| Median CPU-seconds in the live minute | `2600439c` | `768abfdc` |
| --- | --- | --- |
| Tasks | 11.4 | 11.9 |
| Snapshots and publication | 11.0 | 9.0 |
| Compilers | 7.7 | 9.1 |
| Network and timers | 3.6 | 2.9 |
| All | 41.4 | 39.2 |

The compilers take back much of the gain in that minute. Later minutes, a close and 1,000,000/s were not measured in this series.
