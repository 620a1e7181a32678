# `--wait` kept polling a replaced leader

**Found by** the independent test of recovery.

**How it showed.** 75 s after the job had finished, the command still printed the status of the old leader.

**Cause.** A leader that could not reach ZooKeeper called itself the leader until it reached it again.

**Fix.** A leader whose term ZooKeeper has not confirmed for a second answers as a standby once a standby or its last worker has left it or fallen silent since. Those follow the highest term, so a takeover always shows that way.
Answering 503 in every outage was rejected: when ZooKeeper is down for all, the status must say so.

**Cost.** If one of those is lost while ZooKeeper is down for all, there is no status until ZooKeeper returns. A replaced leader can still report its old status for the few seconds until it notices a loss.

**Test.** `LeaderChangeTest.replacedLeaderConfirmsNoCancelAndReportsNoStatus` and `leaderReportsOutageOfMetadataStoreForAll`.
