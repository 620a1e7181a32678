# The Iceberg sink

A job has several streams, and a catalog commits one table at a time. A paused publisher may continue at any moment, and other engines rewrite the tables.

## The commit

| Option | Outcome |
| --- | --- |
| The library's commit | It repeats a change on newer metadata. Put in place of the compare-and-swap, it fails all ten tests of a paused publisher: the stale commit succeeds, or rows double |
| That commit with a validator of the snapshot ancestry | Not built. Expiry removes the snapshot that it needs. By the source, the JDBC client also repeats an `UPDATE` after a lost connection, sees a conflict, and then deletes the manifests of its own successful commit |
| REST's transaction over several tables | Not built: JDBC catalogs and many servers lack it |
| Commit each table, then a commit table | Not built. A retry combines other checkpoints than the failed try, so each table would need its own subset of the rows |
| **Decide in `weir_commits`, add to each table, then add the commit record** | Chosen. Two more commits, and only the first needs the fence. `model/iceberg.pml` checks it |

A REST catalog compares only the current snapshot, so even a fence adds one. The progress is a table property, which survives expiry; the snapshots' summaries reveal a rollback.

The first version abandoned its own directory if the response to its fence was lost; a test now sends each commit twice. The lists of a shard's files were JSON, which SeaweedFS refuses inside a table, so they are Avro.

The files of a decided commit look like orphans until the next session adds them. A branch for them would cost another commit for each table, so lost ones are [written again](bug-iceberg-orphan-removal-halts-job.md).

## Libraries

Iceberg's Parquet writer needs 50 MB of Hadoop's jars. Parquet's column writers need none at run time; the whole feature adds 21 MB in 24 jars. Its reader does need Hadoop, so `weir verify` reads with Hardwood.
With and without those jars, on a loaded machine, medians of nine: `weir --help` took 1.19 and 1.10 CPU-seconds, and a tiny job 4.6 and 4.9.

Upserts are equality deletes, because position deletes need an index of every key's file. PyIceberg cannot scan those, so the tests apply them in Python to files that PyArrow reads.
Spark 4.1.4 read the same counts and sums as from a Parquet directory, and `weir verify` passed after Spark's compaction.

## Speed

`bin/benchmark iceberg`: usage rows, of which one in a thousand revises one of 30 earlier days; 4 threads; MinIO and PostgreSQL on the same, heavily loaded machine. Medians of five commits, in ms, with the range.

| Rows in a commit | Plain local Parquet | Encode | Write 124 files | Commit | Rows per second; plain |
| --- | --- | --- | --- | --- | --- |
| 1 million | 83 (71–107) | 28 | 523 (468–566) | 413 (353–416) | 1.0 million; 12 million |
| 16 million | 1,344 (1,134–2,049) | 386 | 2,117 (2,035–2,601) | 440 (436–540) | 5.4 million; 11.9 million |

The plain files come from the same Parquet writer. The difference is about 0.8 s for each commit, in sequential requests for small files and metadata, and the encoding. At one commit a minute, neither limits a job.

- 16 shards wrote 438 files for 1 million rows, in 1,651 ms. The default is therefore 4.
- A guess that dictionaries cost most of the time was half right. CPU ns for each row and bytes for 1,000 rows: 284 and 4,908 with Parquet's 1 MiB dictionary, 291 and 5,189 with none, **204 and 4,850 with 64 KiB**, 235 and 4,846 with 8 KiB.
