# A takeover reset the lag of a job without a checkpoint

**Found by** the independent test of the operator's tools.

**How it showed.** A job had waited 25 s for its first checkpoint, and the new leader showed 3 s.

**Cause.** The first restore point had a worker's time, so each leader counted from its own start.

**Fix.** The leader records its own time with that restore point, and stores the workers' clocks while the job waits. Without those, the simulator showed the difference of the two leaders' clocks as lag.

**Cost.** None.

**Test.** `StatusTest.continuesLagOfWaitingJobUnderANewLeader`.
