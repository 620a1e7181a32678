# A callback that always throws restarted its job without end

**Found by** the independent test of the core.

**How it showed.** In a job without event time, a checkpoint callback threw for one key, whose partition was slow to deliver its first records. The job never halted.

**Cause.** The sum of all offsets passed a failure without a record. Each attempt saved some records of another partition before the failing one arrived.

**Fix.** Such a failure may stem from any partition, so one that has neither advanced nor is idle keeps it. See [the transient failures](bug-transient-callback-halts-busy-job.md) for the rule.

**Cost.** The cost stated there now applies to jobs without event time too.

**Test.** `JobProgressTest.haltsAtThrowingCallbackAlthoughAnotherPartitionAdvances`; `RestartPolicyTest`.
