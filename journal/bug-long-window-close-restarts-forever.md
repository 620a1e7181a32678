# A job whose due timers took over 10 minutes restarted without end

**Found by** the independent test of long runs.

**How it showed.** 130,000 timers of 5 ms were due together. After 600 s of steady progress the leader restarted the job, and each attempt began the same work again.

**Cause.** All due timers fire before the barrier, and a checkpoint had a fixed timeout of 10 minutes.

**Fix.** The timeout counts from the last progress. A worker's heartbeat has a number that changes when it stores an object, and when a task that has not done its part of the checkpoint
completes a timer, a callback or a group of records. Tasks that have done their part do not count, so they cannot hide one that hangs.

**Cost.** One more number in each heartbeat. A single call or a single write of over 10 minutes still restarts the job, because it cannot be told from one that hangs.

**Test.** `CheckpointTimeoutTest`.
