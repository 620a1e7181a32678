# The rescale of a job that waited for workers did not return

**Found by** the independent test of the stores.

**How it showed.** A job with `--min-workers 2` lost one of two workers. `weir rescale` printed nothing for 45 s, although the status had the new parallelism.

**Cause.** A rescale waited for a checkpoint and a restart, also when the job had no attempt.

**Fix.** A request for a restart ends at the first tick at which the job has no attempt, because the next attempt reads the current settings. That also covers a worker that is lost during the rescale.

**Cost.** None is known.

**Test.** `WaitingJobRescaleTest`, in the simulator, with the loss before the rescale and during its checkpoint. The finder's script passed on real processes.
