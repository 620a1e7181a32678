# A drain after a failover was refused with a false cause

**Found by** the independent test of the operator's tools.

**How it showed.** `There is no worker worker-1`, or `Only 0 workers would remain`, although both workers were healthy.

**Cause.** The new leader decided from the workers that had reconnected so far.

**Fix.** In the first 10 s of a term, a drain that would be refused is tried again in each tick. Not changed: `weir submit` takes its default parallelism from the workers that are connected at that moment.

**Cost.** A true refusal takes up to 10 s after a change of leader.

**Test.** `LeaderChangeTest.drainsWorkerThatHasNotReconnectedYet`.
