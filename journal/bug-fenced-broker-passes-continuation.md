# A continuation checked the old output at a fenced broker, and repeated rows

**Found by** the independent test of leads.

**Symptom.** A job continued in another cluster from the last commit that a fenced broker had. The submission was accepted, and 100 rows were in both outputs.

**Cause.** `KafkaSink.readFinalCommit` only reads, and it read from the first bootstrap server.

**Fix and cost.** It uses [confirmed metadata](bug-kafka-deposed-leader-stops-output.md), which it obtains again after fencing the old job's writers.

**Test.** `FencedBrokerOutputTest.readsFinalCommitFromCurrentLeader`.
