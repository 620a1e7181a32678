# A job that waited for heap displaced a running job at its recovery

**Found by** the independent test of placement by heap.

**How it showed.** One job ran, and a second waited for heap. After the leader was killed, the second started and the first waited until an operator acted.

**Cause.** Heap was reserved only during an attempt, and only in the leader's memory. The first job to deploy got it.

**Fix.** The jobs have a fixed order in [one plan of the heap](bug-worker-restart-fragments-heap.md).

**Attempt that failed.** A job that had had heap got a priority over new and waiting jobs, and lost it if it lacked heap although no worker was missing. Jobs with priority had no order, and a recovery could end the priority.

**Test.** `TaskHeapTest.keepsHeapOfRecoveringJobFromWaitingJob`, in the simulator, restarts the leader and then a worker. Without the fix, it failed at the worker's restart.
