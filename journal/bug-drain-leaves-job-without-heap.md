# A drain stopped a job that needed the worker's heap

**Found by** the independent test of placement by heap.

**How it showed.** With two workers of 128 MiB and parallelism 1,500, `weir drain` exited with 0, and the job waited for heap.

**Cause.** The leader compared the remaining workers only with `--min-workers`.

**Fix.** The drain is refused unless the remaining workers can hold the tasks of all jobs together. A job that lacks heap already is not counted.

**Cost.** None was measured.

**Test.** `TaskHeapTest.refusesDrainOfWorkerWhoseHeapIsNeeded`, in the simulator.
