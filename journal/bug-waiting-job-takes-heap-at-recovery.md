# A job that waited for heap displaced a running job at its recovery

**Found by** the independent test of placement by heap.

**How it showed.** One job ran, and a second waited for heap. After the leader was killed, the second started and the first waited until an operator acted.

**Cause.** Heap was reserved only during an attempt, and only in the leader's memory. The first job to deploy got it.

**Fix.** A job that has had heap has priority: between its attempts, new and waiting jobs leave its share on each worker. It loses the priority if it lacks heap although no worker is missing, as after a rescale. A job that is denied heap gets a `workerCount` of 0 in its record. Under a new leader, it starts only when the needs of the jobs with priority are known.

**Cost.** One write of the record when a job is denied heap. A job that waits for a lost worker keeps its share on the other workers until it is cancelled. Jobs with priority have no order among themselves.

**Test.** `TaskHeapTest.keepsHeapOfRecoveringJobFromWaitingJob`, in the simulator, restarts the leader and then a worker. Without the fix, it failed at the worker's restart.
