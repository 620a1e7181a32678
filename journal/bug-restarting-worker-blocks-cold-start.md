# A worker in a crash loop blocked a cold start

**Found by** the independent test of the core.

**How it showed.** The job waited for its previous five workers for as long as one worker kept reconnecting.

**Cause.** Each connection renewed the arrival timeout.

**Fix.** Only a new maximum of the worker count in this cold start renews it, which also bounds the whole wait.

**Cost.** None.

**Test.** `LeaderChangeTest.startsJobAlthoughOneWorkerKeepsRestarting`.
