# Large records filled the buffers of each task

**Found by** the independent test of the core. The review of its fix found the last two causes.

**How it showed.** With 64 tasks, records of 4 MB ended a worker with a heap of 256 MiB. So did upserts of 15 MB in 2 tasks, and input lines of 1 MB in 128 tasks.

**Cause and fix.** Several buffers held at least one record in each task, or in each run, outside the heap budget.

| Buffer | Fix |
| --- | --- |
| A keyed task's last batch | It is dropped after its last record |
| The encoding buffers of upserts and of a combiner's size sample | One above 16 KiB is dropped after its use (`RecordBuffers`) |
| The merges of spilled upserts, in all tasks at once, with 16 runs each | Merges of large rows take permits of their job (`LargeValueLimit`), and only as many runs as fit into its heap limit, but at least two |
| The last block of a shuffle's backlog | An entry above the buffer's share is spilled at once, in its own block |
| The read buffers of files, 2 MiB for each task | All readers of a process also share 1/32 of the heap |

Records that wait for a state read may take 1 MiB in each task. A simulated store outage with 64 tasks left only 7 records of 256 KiB waiting, so that limit is unchanged.

**Cost.** More allocations for records above 16 KiB, more passes over large spilled upserts, and repeated file reads beyond the shared limit. Their speed was not measured.
The heap still needs room for a few copies of the largest record for each task thread.

**Test.** `SmallHeapTest.passesLargeRecords` and `readsLargeRecordsInManyTasks`; `SpillQueueTest.spillsEntryAboveItsShareAtOnceAndAlone`. Only that unit test showed the backlog's block.
