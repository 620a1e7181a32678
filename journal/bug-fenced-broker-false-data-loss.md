# A fenced broker made a preparation report lost output

**Found by** the independent check of client histories.

**Symptom.** A partition was added to the input while the former leader of `PREFIX.commits` was cut off from its cluster. The job halted with "it has lost data", and `weir resume` was refused.

**Cause.** `KafkaSink.readLastCommit` read from the first bootstrap server.

**Fix and cost.** It uses [confirmed metadata](bug-kafka-deposed-leader-stops-output.md), also to decide that a topic is missing.

**Tests.** `FencedBrokerOutputTest.readsLastCommitFromCurrentLeader` and `returnsNoCommitWhileOnlyDeposedLeaderAnswers`.
