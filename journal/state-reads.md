# Reads of state

**Problem.** A portal got 0.43 answers a second from `weir state get`, which starts a JVM and restores a key group for each. The target is 50,000 reads/s with a p99 below 10 ms on 16 cores, beside 200,000 events/s.

## Options

Only the chosen design was built, so the others have no figures.

| Option | Verdict |
| --- | --- |
| Read the tasks' rows | Rejected: they hold unpublished changes, and each read would run on a task thread |
| Read the published checkpoint's tables | Chosen: they are immutable, and the task's worker has their root, indexes and local copies |
| Forward through the leader | Rejected: one process would carry all reads. It sends one small message for each publication to each worker that has readers |
| Forward between workers | Not built. It would spare plain HTTP clients a redirect, but share links with barriers |
| Keep a checkpoint from collection while it is read | Rejected: a paused worker would hold garbage, or safety would need a lease. A read that misses an object starts again |
| Answer with the code that took the checkpoint | Rejected: the record does not name it. The current code reads all earlier state, with key migrations applied on the heap |

## Figures

`bin/benchmark reads --duration 10s --dirty 0.02 --skew 0.01 -- --parallelism 16`, three runs on 32 EPYC vCPUs: 4 workers on 16 cores, MinIO, one broker, plain HTTP, a 200 ms interval, 3 million meters with 96 windows (4 GB).
These runs had one shared warm-up of 10 s with another kind of read, and one pool of 48 client threads.

| Reads per second | p50 ms | p99 ms | Worst lag, s | Engine cores |
| --- | --- | --- | --- | --- |
| 0 | | | 0.42 to 0.47 | 2.0 to 2.3 |
| 50,000 | 0.33 | **8.2, 12.3, 19.0** | 0.41 to 0.46 | 6.0 to 6.2 |
| 3,000 of 96 windows | 2.2 | 6.9 to 7.1 | 0.42 | 6.3 to 6.5 |
| 120,000, of which 42 to 45% got 429 | 56 to 436 | 220 to 627 | 0.41 to 0.47 | 8.9 to 9.5 |

The p99 target is **missed** in two of three runs. With 300,000 meters and 20,000 events/s, where that phase came directly after the warm-up, its p99 was 125 to 162 ms, and 6.0 to 6.6 ms with 96 windows.
The likely causes are recompilation for the new kind of read, and client threads that all wait for one worker's collection pause. Neither is confirmed.
The benchmark now warms up each phase and has threads for each worker; these figures have not been repeated that way. Whether the client or the workers fell behind at 120,000 is not known.

**Floor.** A read needs five system calls (poll, receive, seek, read, send), a checksum and a search of one block, and 400 bytes of JSON: an estimated 15 to 20 µs, or one core for the target.
It measures 80 µs, and 14 µs for each further window, because history is stored by time and each window is in another block. The rate limit's prices follow from those two figures.
Searching a block was 40% of the lookups' samples, so it no longer assembles keys. That change was not timed by itself.

**At 128 workers and 2 TB** (not measured), history is not in the page cache: a day costs 96 disk reads, one after the other, and the rate limit does not price them.
