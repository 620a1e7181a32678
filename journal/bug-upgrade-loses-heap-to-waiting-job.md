# An upgrade gave the job's heap to a waiting job

**Found by** the second independent test of placement by heap.

**How it showed.** After a worker's loss, one job ran and another waited for heap. An upgrade of the running job exited with 0, and sometimes the other job started instead.

**Cause.** The upgrade released the heap between two attempts, and jobs that had both run had no order.

**Fix.** A job keeps its shares in [one plan of the heap](bug-worker-restart-fragments-heap.md) between its attempts.

**Test.** `TaskHeapTest.keepsHeapOfUpgradedJobFromWaitingJob`, in the simulator. The finder's script passed on real processes.
