# A repeated stop or cancel withdrew a later queued upgrade

**Found by** the independent test of the fixes for repeated requests.

**How it showed.** After a cancel or stop and a resume, an upgrade waited for memory. The repetition of the first request arrived, and the upgrade got 409 although the job ran.

**Cause.** `QueuedRequests` withdrew requests even if the leader recognized the id and changed nothing.

**Fix.** If requests are queued, it first asks the leader whether the id is accepted, and then withdraws nothing.

**Cost.** One more read of the metadata store for a stop or cancel while requests are queued.

**Test.** `LargeRequestTest.withdrawsQueuedSubmission`. The finder's script passed on real processes.
