# A running job of 6e56040 opens one reader after another before it recovers

**Found by** the independent test of the fix named below.

**Promise.** B5, B9; a job that works in 6e56040. 86226a1b puts the search of 588c768b into the first recovery.

**Trigger.** A meter job has many partitions of 2 to 10,000 offsets, and the cluster is restarted with this revision. With 500 partitions and the real 6e56040, `--kafka-reader consumer` still said "is checking the job's state" after 80 s, when the measurement ended; the direct reader published after 15 s. It happens once for each job.

**Cause.** FirstRecordSearch.java:73 opens, reads and closes one reader for each partition in turn. With the consumer reader, each probably waits for its pending fetch at the close.

**Open. Untried:** Open one reader for all candidate partitions. A partition whose clock is within a jump of a trusted one needs no search.

**Test.** The expected failure `kafka/old-job-searches-partitions-serially`.
