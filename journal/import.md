# Importing and exporting state

## Problem

A utility could load its history only through Kafka, with a loader that copied the meter job's private records. The benchmarks aged state by running
readings through a job, which for 30 million meters and 3,360 windows each is 100 billion records.

## Design

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Who builds | A command that needs only the snapshot store | A job on the cluster: its checkpoints would store rows in the order of the files, and the protocol would need a second kind of end |
| How a job starts | From a stored manifest, like from a savepoint of another cluster | A start of its own would repeat all checks of an upgrade |
| Layout | An external sort by key range and time, then the ordinary store | Applying rows in file order: a file sorted by meter puts all times into every run, so nothing is dense and retention drops nothing |
| Machines | Two explicit steps, and each machine has its own files | One command that waits for the others: it cannot tell a stale result of another machine from a current one. One shared directory: every machine would checksum all files to discover them |
| Atomicity | The manifest is stored last. Each result is named for the digest of its inputs | Markers of failure, which a correction would have to remove |
| The job's tables | Copied, so the import can be deleted at once | Shared: an import has no job record that could hold the reference, so nothing could say when it is safe to delete |
| A partial window without a mask | A bad row | Taking all its timestamps as seen loses late readings, and taking none bills duplicates |
| Lines in errors | Found by reading the file again | Counting lines in the reader costs every job |
| Export rows | JSON where it gives the same value again, otherwise Base64 | Base64 beside readable fields: an edit of those would be ignored without a word |

The first version of an import always replaced the input. For an export that would have counted the whole topic twice, so an import now keeps positions if it has any.

## Speed

The target was 2 million windows per CPU-second on generated history. **It is missed by half.** These runs had four vCPUs of an idle machine, took turns, and count the whole process:

| Path | Windows | CPU seconds of three runs | Million windows per CPU-second |
| --- | --- | --- | --- |
| Aging through `weir run`, at 2600439c | 48 million | 111, 124, 119 | 0.39 to 0.43 |
| Import | 48 million | 67, 67, 61 | 0.71 to 0.78 |
| Import | 403 million | 546, 401, 392 | 0.74 to 1.03 |

The slow large run spent 161 s in the kernel, the others 25 s. The figures below are single runs on an overloaded machine.

- Looking up keys in batches, and storing each row's time so that the sort need not decode it, took the samples of 48 million windows from 5,806 to 3,253. The young generation shrank in the same step.
- A young generation of 10 GB cost up to 44 s of page faults. One of 512 MB cost 10 s of pauses, because the sort's growing arrays were promoted. The sort now reuses one buffer. 16 MB, and the worker's allocation prefetch, gained nothing.
- What remains is flat: no method has more than 6%. The time map's hash table and its sort take about a third of the Java time, and a writer that bypassed them would need its own reads. That was not built, because it would not reach the target alone.
- 18 million windows as CSV, sorted by meter, took 73 CPU-s with a heap of 256 MB and 408 MB resident. Their empty `reading_mask` cell misses the decoder's path for integers.
  Their export took 98 CPU-s, and its import 112.

## At 100 billion windows

Three things would not have fitted 30 million meters with 3,360 windows each:

- **The stored rows** took about 23 bytes for each window, or 2.3 TB beside 1.5 TB of tables, and 512 ranges would have read them in 18 million requests (calculated).
  Each range's rows are now compressed in blocks of 64 KB, which gives 6.8 bytes, and a spill holds three times the rows. With 512 ranges, zstd's levels -1, 1 and 3 gave 164, 152 and 154 MB for 23 million windows, and blocks of 128 KB gave 152.
- **The copy at the submission** passes through one worker, and needs the state's space again. `--share-tables` stores a marker in the import, and a job then references its tables as it does those of a savepoint.
  It is not the default, because nothing can stop a user from deleting the import. Expired tables of a shared import are never deleted.
- **Each shard listed all tables twice** after its ranges. Now only the shard that finds all ranges built does.

## Faults that tests found

- `weir run --from-import` could not be repeated, because a job with state refuses any origin. The command now omits the origin that its job has started from.
- With 128 shards on MinIO, 31 failed at once with "no object". A hedged upload had left an abandoned try of one shard's result on some drives; MinIO listed it, and discarded it at the first read.
  A step now reads the next listed name of that result.
- `weir verify --history` had every shard read the whole billing topic to find the saved bills, which took 5 minutes at a sixteenth of the production size. It now stops after the last commit of the scan.
- An export after a kill took the job record's last published checkpoint, although the sink already had the next. The record cannot know that, so the export is refused.

**The marker of `--share-tables` came last,** after the manifest and a minute or two of cleanup. A submission in that gap began to copy 1.3 TB through one worker.
The marker now precedes the build, and a repetition without the flag is refused, because its user would otherwise delete tables that jobs read.
