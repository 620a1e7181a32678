# A job just below the task heap bound exhausts the heap under load

**Found by** reading the code after [an earlier fix](bug-high-parallelism-ends-worker.md).

**How it shows.** `weir run` with a heap of 128 MiB, CSV input and one keyed function, which may store each row:

| Parallelism | Files | State | Result |
| --- | --- | --- | --- |
| 16 | 1,500 | Yes | Finishes |
| 1,500 | 64 | No | Three checkpoints published in 45 s |
| 1,540 | 64 | Yes | No checkpoint in 45 s |
| 1,100 | 1,500 | Yes | 77% of the rows published in 70 s. Full collections leave up to 113 of 122 MiB |
| 1,300 | 1,500 | Yes | 13% of the rows published in 70 s, with the same heap |
| 1,500 | 1,500 | Yes | `OutOfMemoryError` before the first checkpoint |

**Cause.** `TaskHeap` lets idle tasks fill the old generation, while the limits for input, staged output and state are fractions of the whole heap. In a run at 1,500 that made no checkpoint, byte arrays had only 14 MB. The shuffle's arrays of batch writers had 18 MB, and `int` and `long` arrays 27 MB.

**Fixes that were considered; none was implemented.** A bound with room for this load would be about 1,100 tasks or lower, and would stop jobs that run at 1,500 with less load. Smaller limits alone would free at most those 14 MB. A fix probably needs both smaller tasks and limits that shrink as tasks are placed.

**Test.** `system-tests/known-issues/files/load-exhausts-heap-below-task-bound` is expected to fail.

**Later fixed** by [declared heap](declared-heap.md), whose tests replace this one.
