# With a slow snapshot store, a worker that was cut off kept its tasks

**Found by** the independent test of the fixes for probes and saved decisions.

**How it showed.** At 0.88 s for each S3 request, nothing was published while one of two workers was cut off. No release had it.

**Cause.** [Reading the object back](bug-worker-without-large-reads-keeps-tasks.md) was a fifth request within the probe's 4 s, so the healthy worker failed too.

**Fix.** The probe awaits only its write and its read. If the other workers pass only after their round, `ProbeTimeout` doubles the round, up to 16 s, for a cut-off worker and a cut-off leader. A pass within 2 s resets it.

**Attempt that failed.** A probe of four requests only moved the limit to 1 s for each, and [depended on the listing](bug-failed-listing-disables-failover.md).

**Cost.** With a slow store, a failover takes three rounds of 8 or 16 s. No worker passes a probe that takes over 16 s.

**Test.** `StoreProbeTest.awaitsOnlyOneWriteAndOneRead`, `PartialCutTest.movesTasksOffCutOffWorkerAndBackWhileEachProbeIsSlow` and `replacesCutOffLeaderWhileEachProbeIsSlow`.
