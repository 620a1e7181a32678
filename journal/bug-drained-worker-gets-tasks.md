# A new leader gave all tasks to a drained worker

**Found by** the independent test of the operator's tools.

**How it showed.** After a change of leader, the drained worker restored the job, which then restarted again.

**Cause.** It had reconnected first, and counted toward the workers that a cold start waits for.

**Fix.** During the arrival timeout, drained workers do not count.

**Cost.** A cold start with only drained workers waits for up to 10 s.

**Test.** `LeaderChangeTest.givesNoTasksToDrainedWorkerThatReconnectsFirst`.
