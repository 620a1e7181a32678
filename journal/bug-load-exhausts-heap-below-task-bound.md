# A job just below the task heap bound exhausts the heap under load (open)

**Found by** reading the code after [an earlier fix](bug-high-parallelism-ends-worker.md).

**How it shows.** `weir run` with a heap of 128 MiB, CSV input and one keyed function, which may store each row:

| Parallelism | Files | State | Result |
| --- | --- | --- | --- |
| 16 | 1,500 | Yes | Finishes |
| 1,500 | 64 | No | Three checkpoints published in 45 s |
| 1,540 | 64 | Yes | No checkpoint in 45 s |
| 1,500 | 1,500 | Yes | `OutOfMemoryError` before the first checkpoint |

**Cause.** `TaskHeap` lets idle tasks fill the old generation, while the limits for input, staged output and state are fractions of the whole heap. The heap of the failing run was not analysed.

**No fix was attempted.** A bound that leaves room for all of those limits would stop jobs that run today. The limits would have to shrink as tasks are placed.

**Test.** `system-tests/known-issues/files/load-exhausts-heap-below-task-bound` is expected to fail.
