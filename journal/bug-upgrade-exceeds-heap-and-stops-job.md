# An upgrade that the heap could not hold stopped the job

**Found by** the independent test of placement by heap.

**How it showed.** With a heap of 128 MiB, `weir upgrade --parallelism 2048` exited with 0, and the job waited for heap. The upgrade back was refused, because the job did not run.

**Cause.** The heap was checked only at the deployment, after the new configuration was durable.

**Fix.** The worker that checks the upgrade reports the estimated heap of the new code's tasks. The leader refuses the upgrade if they do not fit, and the job continues unchanged.

**Cost.** `Report.Prepared` has a new field.

**Test.** `TaskHeapTest.refusesUpgradeThatExceedsHeap`, in the simulator.
