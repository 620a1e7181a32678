# Verifying a savepoint without reading 2 TB

This now applies only to an upgrade before its switch, and to the hourly pass: [all else reads every table](bug-unread-damage-confirmed.md).

## Problem

[Each savepoint, stop and upgrade](bug-damaged-table-in-savepoint.md) read all tables through the leader, at 0.4 to 1.2 GB/s. For 2 TB that is 27 to 81 minutes, whatever the worker count.

## What is known, and where

| Option | Result |
| --- | --- |
| Read everything, but on the workers | 16 GB for each of 128 workers: 4 minutes at 67 MB/s, if the store delivers 8.6 GB/s. Calculated |
| A list of verified tables | 440,000 names are 30 MB, to be rewritten or merged, and divided again after a rescale. Calculated |
| A flag for each table in the roots | Each verification would rewrite a task's nested root, and a job that has ended could record nothing. Not built |
| **A mark: one checkpoint, its reserved names and one time** | Chosen. A few KB, independent of tasks and workers |

An object is named for the first checkpoint that may reference it, so the name says whether the marked checkpoint covered it. The exception is a compaction, which reserves names
before it has tables for them. The mark lists those, and each object that was found lost.

A table that was verified once can still be deleted or overwritten. Each savepoint therefore compares a listing with the roots, and reads every object that is absent, too short, or newer than the marked checkpoint's manifest.
Both times are the store's own. No listing shows a faulty disk, so an hourly pass reads a 168th of the tables again: 12 GB at 2 TB. That is the one check that became weaker.
Up to 256 MiB, a full read costs less than the mark and the listing, so such a state is read as before.

**An import** would need a full read before its job's first savepoint. Reading each table back during the import was rejected: S3 has just compared the upload's CRC32C, and a directory would answer from the page cache.
The copies count as verified unless an object of the import is newer than its manifest. A job that shares a savepoint inherits that savepoint's time.

## The listing

It is the part that still grows with the state. 220,000 objects in one local MinIO, on a loaded machine, one run each:

| Listing | Time |
| --- | --- |
| One sequence of pages | 20.8 s |
| 11 ranges with `start-after` | 6.5 s |

The leader divides the names that the workers have reported into up to 16 ranges. A `HEAD` for each object was rejected by calculation: 440,000 requests take 80 s at S3's 5,500 a second for one prefix.
A stop or an upgrade lists before its pause. In the pause, the workers read only the roots and the newest tables.

## The workers

`StoreRequests` gives each worker at most four requests of 32 MiB, each of which holds 4 MiB at a time, for all jobs together. That replaces the [leader's budget](bug-concurrent-stops-fill-leader-heap.md).
A request is repeated on another worker after 2 s, or after a loss or a failure, so a slow worker does not hold a pause.

The collector read the roots of a retained checkpoint in sequence, and those of all savepoints again whenever one was released. It now reads 32 at a time, and counts references.

## Results

2.0 GiB of meter state, 15 s after its start from an import, at 3,000 events/s on two workers. MinIO answered after 20 ms. The two commits ran alternately on a machine with a load of 41 to 83 on 32 cores.
The times include the command's start, which `weir jobs` put at 1.1 to 1.7 s.

| Command, s | Through the leader (`7f6847ca`) | On the workers (`f1bdc17e`) |
| --- | --- | --- |
| First savepoint | 5.9, 4.9, 6.4 | 1.8, 1.8, 2.1 |
| Second savepoint | 5.6, 4.6, 6.0 | 1.5, 1.8, 1.9 |
| Upgrade | 7.9, 6.6, 8.1 | 3.1, 3.7, 3.8 |
| Stop | 5.0, 5.3, 5.9 | 1.4, 2.0, 2.1 |
| The leader's peak RSS, MB | 866, 1,270, 956 | 313, 329, 336 |

At 440,000 objects, the listing above would add about 13 s. A resume still lists the job once in sequence, to find a later manifest.
A wrong guess: only a job that had ended seemed to lack workers, but `weir run --upgrade` stopped a halted job before it had started its worker.

**Tests.** `IncrementalVerificationTest`, and the odd seeds of the simulator. `SavedStateTest` has its previous damage cases; its delays now apply to the worker.

## The checks starved the running job

On 200 workers with 8 store servers, an upgrade's lag was 12.6, 17.7 and 8.1 s, although its switch took 0.9 s. Each worker ran four checks with up to 32 small reads each, against a store that answers 1,700 requests/s.
Checkpoint uploads queued for 4 to 9 s behind them, and each check was repeated elsewhere after 2 s. The limits were all for each worker, but the store is shared.
At most 24 checks then ran beside a job, which is under half a second of that store's work; [a window](store-load.md) has replaced that limit. The check of a paused job's newest tables has no such limit.
A limit on the reads of each check was rejected: with one read each, 200 workers would still have 800 in flight.
