# The cost of a changed row

**Problem.** Under a live load nearly every event changes a clean row. Copying that row, writing it to the snapshot and to the upsert output, and retiring its old copy took
half of a worker's CPU time, against 8% for decoding, the state lookup and the function. A prototype without transactions, retirement or eviction needed about 130 ns for these steps.

## Measurement

`bin/benchmark live --workers 1 --skew 0.01 -- --parallelism 4` at 200,000 events/s and 3 million meters, with verified output. The two builds ran at the same time, and async-profiler sampled
the worker from about 55 to 80 s. The load average was 45 to 90. The steps that did not change agree within 5%.

| Step, ns for each event | Before | After | Change |
| --- | --- | --- | --- |
| Callback, upsert table and staging | 281 | 166 | The only row of a read-only callback goes to the sink's encoder, and its key is decoded once |
| Find and copy the row | 107 | 124 | The row's stamp is loaded and written too |
| Retirement scan | 83 | 13 | It reads stamps, and a sample of 1,024 rows excludes the runs that have too many current rows |
| Sort | 87 | 29 | Four radix passes instead of `Arrays.sort` |
| Encode the snapshot | 161 | 130 | Entries of one layout copy their header; sparse words have no loop |
| Kafka records | 261 | 212 | A record's head is one word, and one loop writes a block's LZ4 sequences |
| **Sum** | **980** | **674** | |
| Whole worker | 1,936 | 1,605 | |

No stored format changed, and the Kafka batches have the same size: 36.1 bytes for a young billing row, 61.5 for an aged one, and 74.8 with sparse 64-bit ids.
Alone, those rows took 200, 268 and 300 ns before, and 170, 222 and 247 after.

| Whole runs | Before | After |
| --- | --- | --- |
| 600,000/s on 4 workers, 9 million meters, seed 11, from 45 to 65 s; in turns on an idle machine; thousand events per CPU-second | 299, 408, 367 | 464, 430, 488 |
| The run of the profiles with `--window-close`, one pair; the same unit | 204 | 232 |
| `benchmarks/state/run job --memory-mib 64 --keys 1300000 --records 3000000 --parallelism 2`, with four times its memory in state; side by side; CPU-seconds | 62.5, 67.6, 62.0 | 60.1, 67.0, 59.7 |

The host kept the vCPUs waiting in the run with 299, so the gain is nearer to a fifth than to the medians' 26%. In an earlier pair of profiles, before stamps were prefetched, it was 2%.

## Decisions

- **A callback's row needs no table**, because the key columns determine the function's key, and a key has one read-only callback. No new API was needed: the stager holds one row until
  the next callback begins, and uses the table if the callback emits a second row or the table has the key.
- **Stamps, not counts of live rows.** A count tells when a run is nearly dead, but a few meters always miss a reading, and finding them would still need the scan. A rarer scan
  would let a restore read more. A stamp is one byte for each 32 bytes of rows, so it costs 3% of their memory. It has 6 bits of the sequence number: when the
  retired runs span more than 64 snapshots, the scan reads all rows as before, but only if the sample promises a result.

## What failed

| Idea | Result |
| --- | --- |
| Writing the stamp without loading it first | The scan fell by 119 ns, but the copy and the callback rose by about as much. The profile blamed the callback's slot search and key decoding; presumably the store that missed the cache filled the store queue. Stamps are now prefetched with their rows |
| Eight decimal digits in one word, for the third time | 160, 227 and 255 ns for the three rows, against 170, 222 and 247 with Jackson |
| Forcing the JIT to inline the encoder's helpers | No gain |

## What remains

The steps still take five times the prototype's time. None of these was built:

- **A change buffer that is written with the update** would save the second load of a row, about 45 ns, but must run the callback again for a row that changes twice.
- **Unsorted change files** would save the sort and the third load, about 55 ns. They need a new format, and sorted runs remain necessary for state that exceeds memory.
- **A column-wise Kafka encoder** took 69 ns in the prototype, but wrote 49 bytes instead of 36.

## A second pass

The read-only callback already runs directly after its row's copy, so one load serves both. A profile at 400,000 events/s had no step above 45 ns: the row's load 39, its copy 31, the callback and staging 128,
the retirement scan 21, the sort 28, the gather 27, encoding 69, and Kafka records 174. These changes keep every stored byte. The first figure is from a loop, the others from one pair of runs on a busy machine.

| Change | ns for each event, before and after |
| --- | --- |
| Narrow words are packed bytewise | 26 and 17; in a worker, sorting and encoding took 140 and 124 |
| A row is copied in words | 114 and 110 with its load and the scan, which is within the noise |
| Staging has no branch on an unchanged number, and finds the shard without a getter; the callback allocates no state record | 123 and 123: no gain was measured |

Together that is about 3% of these steps, and whole runs cannot show it ([bulk close](bulk-close.md)). Copying in key order would save the gather and one copy, at most 60 ns, but moves the sort to the task's thread; it was not built.
