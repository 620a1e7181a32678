# With a slow snapshot store, a worker that was cut off kept its tasks

**Found by** the independent test of the fixes for probes and saved decisions.

**How it showed.** At 0.88 s for each S3 request, nothing was published while one of two workers was cut off. No release had it.

**Cause.** [Reading the object back](bug-worker-without-large-reads-keeps-tasks.md) was a fifth request within the probe's 4 s, so the healthy worker failed too.

**Fix.** That read replaces the read of an absent object. A failed listing now fails the probe, because the absent object also tested the permission to list.

**Cost.** None was measured. By calculation, no worker passes a probe at 1 s or more for each request.

**Test.** `StoreProbeTest.sendsOnlyFourRequestsWithinItsTimeout`.
