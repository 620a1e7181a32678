# The buffers of sinks were outside the heap budget

**Found by** an independent test of the limits.

**How it showed.** With 256 MiB, `OutOfMemoryError` at each restart:

| Case in `limits` | Cause |
| --- | --- |
| `encoders-for-each-shard-fill-heap` | A task has an encoder of about 3 KiB for each shard, and counted only its rows |
| `kafka-shard-groups-fill-heap` | A group of shards is limited by its compressed size. All its batches were built at once, each with room for its uncompressed rows |
| `parquet-large-rows-fill-heap` | Eight row groups of 16 MiB, each one page, which was copied three times. The footer also retained two whole values of each row group |
| `iceberg-files-fill-heap` | Four threads, each with up to four row groups and 16 MiB of waiting rows |

**Fix.** Encoders count as staged output, so they spill. A sink gets one thread for each 32 MiB of heap, and its threads decode chunks within `DecodingLimit`.
Row groups and waiting rows have a `BufferReservation`, and are flushed without one. Rows so wide that the smallest row group exceeds the limit get no dictionaries, and one open Iceberg partition; 1,000 columns had still filled 128 MiB.
A Kafka request pipeline encodes further partitions only while it holds few bytes.

| Option | Why not |
| --- | --- |
| One semaphore for all sinks | A sink that hangs would keep its permits, and stop the others. Each writer therefore always has one thread |
| Hold a reservation for a whole shard | A PostgreSQL writer would wait for it while it holds locks, which the server cannot see as a deadlock |
| Finish the files of Iceberg partitions when the buffer is full | With 3 MiB and 365 partitions, the descriptions of the small files would fill the heap. The rows go to a temporary file, and this is only the fallback |

**Cost.** Row groups are smaller below about 8 GiB of heap: eight of them share 1/64 to 1/32 of it. A shard begins another file when its footer takes 1/128.
Tasks that write to many shards spill sooner. Speed was not measured.

**Disproved.** The producer's 64 MiB of `buffer.memory` is never filled, because `UnacknowledgedRecords` stops at 4 MiB. With 64 PostgreSQL writers, the earlier code passed the test too.

**Open.** Each task thread holds several copies of its current record, so rows of 4 MB to Kafka or Iceberg, and of 8 MB to any sink, still end a worker with 128 MiB and four cores (`limits/large-records-fill-heap`).
Those copies are made inside calls of user code, and a limit on their size would halt jobs that run on fewer cores. Rows of 900 KB pass with every sink.

**Test.** `limits/outputs-fit-smallest-heap`, at 128 MiB. Its other five cases failed before the fix.
