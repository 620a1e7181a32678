# Keys moved after an output topic was recreated with fewer partitions

**Found by** the independent test of outputs.

**Symptom.** A topic came back with 1 partition instead of 4. The resume halted with an `IndexOutOfBoundsException`. After partitions were added, all later rows went to partition 0, and 82 of 100 keys had rows in two partitions.

**Cause.** The resume stored the smaller of the saved and the current count, and nothing raised it again.

**Fix.** Once a job has taken a checkpoint, a resume is refused while a stream with key columns has fewer partitions than saved, and the message has the count. Staged rows for a missing partition halt the job with the same advice.

**Cost.** None.

**Tests.** `KafkaOutputChangeTest.refusesResumeWhileRecreatedTopicHasFewerPartitions`, `ReplacedLogTest.namesPartitionCountThatStagedRowsNeed`.
