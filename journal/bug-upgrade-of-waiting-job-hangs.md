# The upgrade of a job that waited for workers did not return

**Found by** the independent test of the operator's tools.

**How it showed.** A job with `--min-workers 2` lost one of two workers. `weir upgrade --min-workers 1` printed nothing for 75 s, and a rescale was then refused with "The job is being upgraded".

**Cause.** An upgrade needs a savepoint from an attempt of the previous configuration, and waited for that attempt without a timeout.

**Fix.** After 30 s of continuous shortage, the upgrade is refused and its checkpoint request is removed. The message names the shortage and the next step: add workers, or cancel and resume with a lower `--min-workers`.

**Cost.** An upgrade must be repeated after a shortage of more than 30 s. A new leader starts that timeout again.

**Test.** `WaitingJobUpgradeTest`, in the simulator, with the loss before the upgrade and during its savepoint. The finder's script passed on real processes.
