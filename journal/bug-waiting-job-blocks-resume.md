# A job that waited for a lost worker kept another job from resuming

**Found by** the second independent test of placement by heap.

**How it showed.** One of two workers was lost, and a job with `--min-workers 2` waited. Another job was stopped and resumed, and then waited for heap on a worker without tasks.

**Cause.** The share of a job that could not run was reserved against all new submissions, and a resume counted as one.

**Fix.** In [one plan of the heap](bug-worker-restart-fragments-heap.md), a job that cannot run gets nothing.

**Test.** `TaskHeapTest.resumesJobWhileAnotherWaitsForWorkers`, in the simulator. The finder's script passed on real processes.
