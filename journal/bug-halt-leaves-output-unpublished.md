# A halt overtook the publication of a saved checkpoint

**Found by** CI, in which `JobEnvironmentTest.upgradesParametersOfAHaltedRun` failed once on a loaded machine.

**How it showed.** `weir run --upgrade` refused a new parameter after a halt. The log does not show the job's record; the simulator reproduces the cause below.

**Cause.** A halt ended the attempt at once. With unpublished output, the job cannot be stopped, and parameters change only through a stop. A resume repeated the race between the publication and the failure.

**Fix.** A halt at a record, or at a recurring failure, waits up to 10 s for a last attempt, which publishes the saved checkpoints and starts no task. Other halts may concern the output, and stay immediate.

**An attempt that failed.** Keeping the failed attempt published nothing, because a worker cancels its part when it reports a failure.

**Cost.** Such a halt shows up to 10 s later. If the sink is down for that long, the job must still be resumed once before it can be stopped.

**Test.** `StatusTest.publishesSavedCheckpointsBeforeAHaltInAFunction`.
