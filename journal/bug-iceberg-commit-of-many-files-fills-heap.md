# The file descriptions of an Iceberg commit filled the heap

**Found by** an independent test of [the limits of sinks](bug-sink-buffers-fill-heap.md).

**How it showed.** `iceberg-commit-of-many-files-fills-heap`: upserts over 3,000 daily partitions, which is up to 24,000 files in a commit, ended a process of 128 MiB.

**Cause.** A description takes several KiB: five maps of column statistics, and an Avro schema for its partition. Writers and the committer held all of them.

**Fix.** A writer holds them as JSON. The committer drops the optional statistics of further files once they fill the limit of staged output, and those data files share one schema.
Dropping the statistics alone was not enough; a class histogram showed the schemas.

**Cost.** Readers cannot skip those files by column values until they are compacted. With seven columns, that begins after 1,600 files at 128 MiB, and after over 100,000 at 6 GiB.

**Open.** The library's row delta needs all files at once, and cannot take a finished manifest. Each still takes an estimated 1 to 3 KiB.

**Test.** `FileDescriptionsTest`. The case takes over a minute, and is not part of the project.
