# An accepted parallelism ended the worker, and all its jobs stopped

**Found by** the independent test of the stores.

**How it showed.** After `weir rescale --parallelism 2048`, the only worker, with a heap of 128 MiB, ended with `OutOfMemoryError` at each start. Another job on it waited, and no status named the cause.

**Cause.** Placement ignored the fixed heap of tasks, which grows with the square of the parallelism.

**Fix.** A worker reports its heap. The leader estimates the tasks' heap from the manifest (`TaskHeap`), and places no tasks where the sum over all jobs exceeds the old generation. If too few workers remain, the job waits, and its status names the sizes and the next steps.

The estimate is a lower bound of the live heap that was measured at a low input rate, with the launcher's JVM options. An idle worker has about 20 MB. The functions have no state.

| Heap | Keyed functions | Parallelism | Live heap | Before the fix |
| --- | --- | --- | --- | --- |
| 128 MiB | 0 | 4,096 | 49 MB | Runs |
| 128 MiB | 1 | 1,024 | 77 MB | Runs |
| 128 MiB | 1 | 1,500 | 114 MB | Runs |
| 128 MiB | 1 | 1,545 | 113 MB | Three checkpoints in 45 s, at an interval of 500 ms |
| 128 MiB | 1 | 1,600 | 116 MB | No checkpoint in 45 s |
| 128 MiB | 1 | 2,048 | | The worker ends |
| 512 MiB | 1 | 2,048 | 163 MB | Runs |
| 512 MiB | 3 | 1,024 | 175 MB | Runs |
| 512 MiB | 3 | 2,200 | 456 MB | No checkpoint in 45 s |
| 512 MiB | 3 | 2,350 | 464 MB | One checkpoint in 45 s |
| 1 GiB | 1 | 4,096 | 409 MB | Runs |
| 1 GiB | 3 | 2,048 | 415 MB | Runs |

With the fix and 128 MiB, the job with one function ran at 1,500, and waited at 1,600. A time map added about 7 KB to each task, a map 1.2 KB and a value 0.3 KB.

**Cost.** A worker's first message has a new field. The bound leaves no margin for load, so a job just below it can still [exhaust the heap](bug-load-exhausts-heap-below-task-bound.md). It assumes the launcher's collector and object layout.

**Test.** `TaskHeapTest`, in the simulator: a lost worker, a new leader, a rescale in both directions, and one small worker. The finder's script passed on real processes.
