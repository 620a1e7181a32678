# The descriptors of spilled output filled the heap

**Found by** the independent test of the core.

**How it showed.** With a heap of 128 MiB, 128 tasks and four streams, the timers of one watermark emitted 358,400 rows of 1 kB. The process ran out of heap at every start.

**Cause.** Above the job's limit, each stream of each task spilled as soon as it exceeded its share, here 10 kB. Each spill was an object with one part for each shard, so there was nearly a descriptor for each row,
on the heap, in the acknowledgement and in the manifest.

**Fix.** A worker's tasks spill into one pool for each checkpoint, which is stored as full objects (`SpilledOutput`). With many shards, that alone leaves small parts: 22,000 for the 128,000 chunks of the test.
Consecutive objects are therefore merged by shard, in levels, until a part has about a quarter of an object. The stored format is unchanged, and the merged objects are garbage like any unreferenced one.

**Cost.** Rows in small parts are read and written once more for each level, on the task's thread. The number of parts still grows with the output, by up to four for each object.
The descriptors of spilled batches and upsert runs are not merged.

**Test.** `SpilledOutputTest`, which fails without the merge.
