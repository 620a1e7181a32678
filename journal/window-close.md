# The quarter-hour close

**Problem.** Every meter's window closes in one checkpoint. At a82cd0e the lag of that checkpoint was 3.1 to 3.4 s on 7 vCPUs with 3 million meters, about 7 s on 200 one-core
workers, and 17.6 s with 30 million meters on 8 workers. The targets are 2, 4 and 20 s.

## The trace

One close on 8 vCPUs took 1,613 ms to fire the timers, 831 ms to upload and 629 ms to publish. On separate machines the network is the limit, so bytes count first.

| Through the store, for each meter | At a82cd0e, bytes | Now | Why it was there |
| --- | --- | --- | --- |
| The meter's row | About 32 | 0 | The timer removed the window from the row's map, so the snapshot stored the whole row again |
| The timer's tombstone | About 11 | 0 | It hid the timer in the older runs |
| The closed window | 14 | 14 | |
| The staged usage row | 31 | 8 | It was staged as a Kafka batch of compressed JSON |
| Total | 88 | 22 | |

A single one-core worker with 15,000 meters saved its cold close in 0.41 s, and now in 0.09 to 0.27 s. So the interpreter explains little of the 3.5 s on
200 workers: by calculation, 264 MB with erasure coding take 1.8 s at the store's 200 MB/s, before any forwarding between its servers.

## What was changed

1. **The close changes no meter's row.** The timer emits the row and writes the history. The open copy of the window stays, is obsolete once `getJobWatermark` has
   passed its end, and is removed by the meter's next reading, which changes the row anyway.
2. **Kafka rows are staged as typed values**: a mask of the columns that differ from the previous row, and their differences. The shard's writer makes JSON and compresses it.
   That also removed the merge of small chunks, which had decompressed and compressed most steady rows a second time. A batch now holds up to 4 MiB of records, not 960 KiB,
   because a broker replicates one request of a connection at a time.
3. **Fired timers need no tombstones.** Each run of timers has a start time, and a snapshot raises it to the earliest timer that is left. It derives from the timers
   and not from the watermark, so it also holds for spills and for timers in the past. It belongs to the run, because a later timer in the past would lower a common value and revive fired ones.
4. **A range of rows that is in order is not sorted.** History keys start with a time, so two of three sorts changed nothing. Its own gain was not measured.

`bin/benchmark failure --fault none --warmup 20s --duration 45s --close-after 30s -- --parallelism 16 --checkpoint-interval 200ms` ran on 16 vCPUs of an idle machine,
in turns and without aged state. All rows were verified. The second row has changes 1 to 3, and the other changes of that day.

| Revision | Lag of the close, s | Firing, ms | Upload, ms | Publication, ms | State, MB |
| --- | --- | --- | --- | --- | --- |
| a82cd0e | 1.9, 1.5, 1.8 | 957, 773, 855 | 681, 392, 496 | 242, 202, 269 | 170 |
| 868dc52 | 1.2, 1.1, 1.4 | 584, 548, 619 | 139, 171, 288 | 299, 266, 340 | 43 |

Each change's own gain is from 27452c8 on 8 vCPUs, with two such benchmarks at a time on the idle machine. Its lag monitor reads about 0.05 s higher.

| Variant | Lag of the close, s | Save, ms | State, MB |
| --- | --- | --- | --- |
| All changes | 1.8, 1.9, 1.6 | 1,164, 1,263, 1,057 | 42, 51, 51 |
| Without 1 | 2.8, 2.1, 2.2 | 1,798, 1,466, 1,582 | 100, 100, 103 |
| Without 3 | 2.4, 2.2, 2.2 | 1,529, 1,565, 1,451 | 68, 77, 73 |
| With zstd, which costs 3% more CPU time in all | 1.9, 1.8, 1.8 | 1,118, 1,095, 1,124 | 47, 51, 51 |

Change 2 has only one pair of runs, on a busy machine and before change 3: 3.0 s without it, and 2.0 s with it.

| One thread, best of five, 500,000 random rows | Usage row | Billing row |
| --- | --- | --- |
| Staged | 8.3 bytes | 12.6 bytes |
| Batch with the library's LZ4 | 31 bytes, 276 ns | 44 bytes, 401 ns |
| zstd, level -1 | 25 bytes, 479 ns | 34 bytes, 466 ns |
| zstd, level 1 (`--kafka-compression zstd`) | 19 bytes, 425 ns | 26 bytes, 470 ns |
| zstd, level 3 | 19 bytes, 650 ns | 26 bytes, 914 ns |

LZ4 stays the default, because it takes less CPU time where the network is fast. zstd pays where a byte costs 15 ns at each end, as in the test cluster's tunnels.

Change 2 has a cost: only writers run the encoder now, so a worker that becomes one in a recovery ran it cold. On one core, its first 30,000 rows with zstd took 410, 380 and 470 ms of CPU time.
Each worker therefore encodes sample rows once, at its first attempt, for about 460 ms. The same rows then take 110, 90 and 80 ms.

## Rejected without building

- **Moving the window to the history with the next reading**, so that the close writes no state at all. One time's entries would then be spread over up to 75 runs, which have no
  Bloom filters, and a late reading would read a block of each.
- **Deciding by the record's watermark alone**, with no new method. It tells that a reading is late, but not that the timer has fired, so the removal would need a read of the history.
- **Dropping whole runs of fired timers**, with no new format. Compaction and delayed readings mix two windows' timers in a run.
- **Uploading output while timers fire.** At 8 bytes a row it would hide about 0.5 s of the close of 30 million meters, and less elsewhere.
- **Appending history without an index.** The index is a sixth of the firing, but the first late reading would build it, and delay the next checkpoint.

## The floor, and what is left

| Setting | Floor | From |
| --- | --- | --- |
| One machine, 16 vCPUs | About 0.5 s | The interval, and an estimated 3 million times 1 microsecond of warm CPU time for firing, sorting, encoding and the broker |
| 200 workers | About 3 s | The 1 s interval, 0.5 s of steady phases, 80 MB twice through store links of 200 MB/s, and 60 MB three times into 12 brokers |

Firing takes about 1 microsecond of CPU time for each timer in a first close, and its profile is flat: the history's insertion 29%, the timer's removal 24%, the open window's lookup 23% and the row 17%.
The JIT takes a quarter to a third of all CPU time during that close, because the derived codecs and getters are method handles that are slow until they are compiled. That code, and the map in the row, came
with the plainly written job, and are the probable cause of the regression from 4bcc293; no run isolated it.

A compilation log of one first close, on a busy machine, shows the same: the optimized `processTimer` arrived 2 s after its first use, when the close was nearly over, and the first task to finish
deoptimized `findDueTimer` for the others. A process's later closes should be faster, but none was measured at full size. Warming that path before the first close is the next step; it was not tried.
