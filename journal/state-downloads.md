# State: refilling the disk cache after a loss

"One queue" describes the design that replaced the pauses and the pacing of the first three sections. cold-backfill.md adds a rate to it.

## Problem

At 16 GB a worker, the survivors of a loss download its history. On one core that left 4% for the tasks (`scale.md`). Pacing the downloads
to a fifth of the cores helped, but they still began with the replay's first checkpoint, when lag is at its peak. The pacing was also a
sleep in the command line's code, which the simulator never ran.

## Options

| Option | Verdict |
| --- | --- |
| No download | Every late reading would be a remote read for 35 days. At 1% late readings that is a third of a worker's CPU (`state-scenarios.md`) |
| Wait until the first checkpoint is published | That checkpoint covers only the oldest seconds of the backlog; the replay goes on long after it |
| Wait until the replay has caught up | A job that is slow because of its remote reads would wait for ever. A worker also knows only its own sources |
| **Wait two intervals, at most 2 minutes** | Chosen. A job within its lag target has published its backlog by then |

Downloads also pause from each trigger to the acknowledgement, and then take a fifth of the cores, by a timer instead of a sleeping thread.
A download that has started is not interrupted; it has at most about 32 MiB.

Value and map state that does not fit into memory is the exception. The replay itself reads it, so its download is neither paused nor
paced. It used to be paced with the history.

`state-scenarios.md` has the restore under late readings with these rules. The lag at production density is in docs/capacity.md.

## A pause without a limit

The independent check (independent-check.md) saw three jobs replay slowly, with flat disk caches and workers that waited for remote reads. A checkpoint paused the refill
until its acknowledgement, so checkpoints that were slow for lack of a cache kept the cache from filling. That pause now ends after a tenth of the interval. **That cause was a guess,
and the change was not enough:** `b2b0cce` has it, and is the slow build below.

## Downloads on demand

`benchmarks/state/cold-replay` reproduces the finding: three jobs with 150 to 170 MB each on three two-core workers, empty disks, a backlog of 2.5 million records,
and MinIO on two CPUs with 10 ms added. At `b2b0cce` each job replayed 29,000 records/s, and the store answered about 1,700 range reads a second throughout.

- The refill took no account of the reads. By the code, it begins after a store's first snapshot, waits for the longest pause of any job, fetches one table at a time, and
  leaves the history for last. It also counts the wait for a saturated store as CPU time, and then idles in proportion. After 46 s the caches had 152 of about 390 MiB.
- Each deferred record started a thread. A worker had 1,900 threads for 256 S3 connections, so downloads and uploads queued behind lookups.

| Option | Verdict |
| --- | --- |
| Shorter pauses, or no pacing | Not built: that starved the one-core workers (above) |
| Download a table once its own reads have cost as much | Not built. With reads spread evenly over 16 GB, all tables reach that point together, and then download unpaced |
| **One credit for the worker: each remote lookup adds 64 KiB, and the read that finds enough downloads its table** | Chosen (`DemandDownloads`). The cost follows the read rate, and a job without remote reads pays nothing |
| **At most 192 concurrent lookups on a worker** | Chosen. It bounds the threads and leaves 64 connections free. At 30 ms it also caps a worker at 6,400 reads a second, not 8,500 |

64 KiB is an estimate of half a request's CPU time; no other value was tried. Scans, as in a restore or compaction, add no credit. A download needs free space,
so state that exceeds the cache does not thrash; only `StoreCostTest` checks that. A failed disk write stops a store's downloads until its next checkpoint.
The first version also took two overlapping downloads of one table for such a failure.

The runs of the first two rows alternated, at load averages of 15 to 45. Times include the start of the workers. All output was verified.

| `cold-replay` | Until all is published, s | Read requests of the whole run, thousands |
| --- | --- | --- |
| `b2b0cce` | 87, 84, 85 | 130, 145, 143 |
| `d9ceb22`: both changes, and the timer prefetch | 21, 18, 20 | 7.5, 8.3, 8.2 |
| `b2b0cce` with only the downloads, one run | 19 | 9.4 |
| `b2b0cce` with only the lookup limit, one run | 66 | 113 |
| `b2b0cce` with both, one run; `b2b0cce` took 86 s just before | 13 | 9.1 |

**Cost with a long history.** On an otherwise idle machine, the state of `late-reads` was aged once to 16.0 GB, by 16 tasks. Its worker then restarted six times, with alternating builds,
each time on an empty disk, with 30 ms added and a backlog with 1% late readings. All output was verified. The store was on loopback, so a slow network's cost is not in these figures.

| Worker, interval, backlog | Build | Until all is published, s | Slowest checkpoint, s | Range reads, thousands | Cache at the end, MiB |
| --- | --- | --- | --- | --- | --- |
| 1 CPU, 60 s, 2.2 million | `74df646` | 42, 46, 49 | 1.5, 1.9, 1.7 | 25 to 26 | 25 to 28 |
| | `d9ceb22` | 45, 41, 47 | 1.7, 1.5, 2.4 | 22 | 1,335 to 1,351 |
| 4 CPUs, 10 s, 6.5 million | `74df646` | 25, 24, 24 | 0.8, 1.1, 1.0 | 72 to 77 | 31 to 49 |
| | `d9ceb22` | 23, 23, 23 | 1.0, 0.9, 0.8 | 58 | 3,514 to 3,586 |

One pair of `WINDOWS=700 RATE=39000 DURATION=100 KILL_SECONDS=10 OUTAGE_SECONDS=20 RESTART_CPU=29 benchmarks/state/late-reads` ran on the loaded machine. With both changes the worker
had caught up about 50 s after its restart. `b2b0cce` was still 0.8 million records behind after 60 s. The slowest checkpoints took 2.1 and 2.2 s.

**Not changed: the initial credit windows** (`scale.md`). The 13 million records ahead of the first barrier were about 50 for each of 512 × 512 channels. A budget that matters
would leave a few records for each window, and need many more credit messages in every recovery. That was not built or measured.

## One queue, paid for by foreground requests

Pauses that scale with the interval mean nothing at 1 s, and pacing by a worker's cores does not protect the store: 200 workers at a fifth each saturate it.

| Option | Verdict |
| --- | --- |
| One priority queue for uploads, lookups and downloads | Not built. Priorities on a worker do not order the store's queue, and lookups that saturate it would starve the download that ends them |
| Downloads only on demand | A job with few late records would stay cold for ever, and so depend on every store server |
| **Lookups and snapshots earn credit; tables are ordered by reads for each byte, and read in ranges from 1 MiB** | Chosen (`DownloadQueue`). It needs no clock, and replaced `DownloadGate`, `DownloadPacing`, `DownloadPause` and `DemandDownloads` |
| The same, without a limit while the worker is idle | Added, because an idle job earns nothing |

**With all caches empty, the store of the test setting cannot carry the load.** On 204 workers with 30 GB and 0.1% late readings, lag grew to 150 s, and 26 of each worker's 150 MB were local after 3 minutes.
The estimate of 64 KiB for a request is the client's cost, not MinIO's: it reads a whole erasure block for any range. An 8 KiB read moved 0.93 MB between 8 local servers.
So 200 late readings a second need 186 MB/s, and those eight servers' links carried about 200 MB/s in all, uploads included. They answered 233 reads a second.
Ten cold workers need a twentieth of that.

By calculation, keeping the aligned 1 MiB of each miss would double its cost and end the overload after 3 minutes instead of 12, still with a lag of about 45 s. It would also
cost a one-core worker 20 ms for each miss on any store. It was not built. The remedy is a store with twice the bandwidth, or one whose range reads are small.

## Reading from the server that has the block

The remedy above overlooked where the block is. frozen-store.md describes the setup. These are the bytes that eight servers send for one request, including the answer:

| Request | 3+1, any endpoint | 3+1, a server of the set | 1+1, any endpoint | 1+1, a server of the set |
| --- | --- | --- | --- | --- |
| 8 KiB of a 20 MiB object, KB | 940 | 808 | 935 | 545 |
| 8 KiB of a 100 KB object, KB | 135 | 117 | 189 | 112 |
| 1 MiB at any offset, KB | 2,905 | 2,641 | 2,902 | 2,106 |
| All 20 MiB, MB | 39.5 | 36.9 | 39.7 | 31.6 |

**Wrong guess:** that a server prefers its own shard. It reads the data shards, so half of the requests to a pair still moved the whole block. The drive of each shard
follows from the CRC-32 of the name, and `MinioLayout` computes that too. A read at a server with a data shard then moves the other data shards: 0.70 MB with 3+1, 0.52 MB with 2+2, and nothing with 1+1.

`StoreLoadBenchmark` with 200 reads a second, 200 uploads a second and the downloads that they permit, on links of 27 MB/s:

| Design | Sent by the servers, MB/s | Lag, s |
| --- | --- | --- |
| 3+1, any endpoint | 217 | The second checkpoint was not saved within a minute |
| 3+1, at a data shard | 187 | 3.7, 6.7, 9.8 and rising |
| 2+2, at a data shard | 164 | 9.8 after 20 s, and rising |
| **1+1, at the data shard** | 71; 72; 70 | 1.7; 2.0; 1.7 |

Pairs are now the default of `deploy/hosts`. They need half as much disk again as 3+1, and a pair with a dead server is read-only.

| Other option | Verdict |
| --- | --- |
| **Download ranges that are multiples of 1 MiB** | Chosen. Credit used to make them slightly longer, so each touched two blocks. By the first table that cost 2.9 MB for each MiB instead of 2.0. The benchmark's ranges are aligned in all rows |
| History in objects of 100 KB, or in small parts of a multipart upload | A read would move 0.13 MB, but 2 TB would be 20 million objects. A part has at least 5 MiB |
| Fewer requests for each late reading | It already costs one, and one more for the first read of a table |
| Downloads that yield to lookups | The lookups and uploads alone need about 165 MB/s with 3+1, and nothing else ends them |

**Floor.** With pairs the servers send 21 MB/s for uploads, 2 MB/s for lookups and about 33 MB/s of downloads, which refill 30 GB in 15 minutes. The rest of the 71 MB/s is probably hedges
at the other server of a pair. A restore reads about 20 bundles for each task, and MinIO fetches all of an inline object from both drives. By calculation that is 60 MB for ten workers,
and 1.2 GB, or 6 s, if all 512 tasks restore without local copies. The loss of ten workers itself was not run with this layout.
