# A recovery read the last commit from a deposed leader, and halted

**Found by** the independent test of outputs.

**Symptom.** After a worker's restart, the job halted with "The output is behind the state: it has checkpoint 2, and the state has published checkpoint 6". The real leader had checkpoint 6.

**Cause.** The new session read `PREFIX.commits` from the first bootstrap server, which had been fenced. Fencing the transactional id does not make a read current.

**Fix and cost.** The read uses [confirmed metadata](bug-kafka-deposed-leader-stops-output.md), which is obtained again after the earlier writers are fenced. If it cannot be confirmed, the job waits.

**Tests.** `FencedBrokerOutputTest.readsLastCommitFromCurrentLeader` and `returnsNoCommitWhileOnlyDeposedLeaderAnswers`.
