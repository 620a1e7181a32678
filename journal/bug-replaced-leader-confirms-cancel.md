# A replaced leader confirmed `weir cancel`

**Found by** the independent test of the operator's tools.

**How it showed.** A leader that was cut off from ZooKeeper answered `Cancelled`, while the job ran under its successor.

**Cause.** Only writes were fenced. A refusal, a read and a request that changes nothing were answered from memory.

**Fix.** The outcome of every request waits for a linearizable read of the leader record, which begins after the request and must show the same term. If the coordinator [may be replaced](bug-wait-polls-replaced-leader.md), it answers 503.

**Cost.** One read of ZooKeeper for each request. While ZooKeeper is down, `weir state` and `weir drain` wait too.

**Test.** `LeaderChangeTest.replacedLeaderConfirmsNoCancelAndReportsNoStatus`.
