# A sink with a commit interval held saved rows during an outage of the input

**Found by** the case `record/sink-lag-omits-backlog`, which could no longer judge after the fix for added partitions. That fix caused it.

**How it showed.** While an input with event time was down, an Iceberg sink published none of its saved checkpoints. Nothing was lost.

**Cause.** Only a later save ended a commit interval, and the check for added partitions holds the next save until the input answers.

**Fix.** `Publications` also publishes a sink's backlog when nothing was saved for one commit interval.
The first try used `JobHistory.getMillisSinceSave`, which forgets the time as soon as the fastest sink publishes.

**Test.** `AddedPartitionTest.endsTheCommitIntervalDuringAnOutageOfTheSource`, which fails without the fix.
