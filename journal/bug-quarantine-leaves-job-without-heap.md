# A quarantine stopped a job that needed the worker's heap

**Found by** the independent test of placement by heap.

**How it showed.** After a link fault of a few seconds, one of two workers was quarantined for 5 minutes, and the job waited for heap.

**Cause.** Excluded workers were the last resort only for `--min-workers`. The exclusion of a slow worker had the same omission.

**Fix.** Placement includes as many excluded workers as `--min-workers` and the heap require. The comparison of workers uses the same rule, `PlacementPolicy.canRunOn`, before it excludes one.

**Cost.** A quarantined or impaired worker gets tasks if a job needs its heap.

**Test.** `TaskHeapTest.usesQuarantinedWorkerWhoseHeapIsNeeded`, in the simulator. No test covers the slow worker.
