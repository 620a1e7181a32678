# After a worker's restart, a waiting job displaced one of two running jobs

**Found by** the second independent test of placement by heap.

**How it showed.** Two jobs ran on two workers of 128 MiB, and a third waited for heap. After one worker restarted, the third ran, and the first waited until an operator acted.

**Cause.** A job lost its priority if it lacked heap while no worker was missing. That was also true while another job had not yet spread to the returned worker.

**Fix.** The order of the jobs in [one plan of the heap](bug-worker-restart-fragments-heap.md) is stored, and no fault changes it.

**Test.** `TaskHeapTest.keepsWaitingJobFromDisplacingEitherOfTwoJobs`, in the simulator. The finder's script passed on real processes.
