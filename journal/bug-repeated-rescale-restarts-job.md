# A repeated rescale restarted the job again

**Found by** the independent review of request ids.

**How it showed.** A rescale with a recorded request id raised the job's epoch once more, although such a request must change nothing.

**Cause.** The repetition requested a restart of its own, in case the first attempt had not restarted the job yet.

**Fix.** The repetition only waits for a restart that is pending. After a failover none is needed, because the new leader starts the job with the recorded parallelism.

**Cost.** None.

**Test.** `RequestIdTest.restartsOnceForRepeatedRescale`, in the simulator.
