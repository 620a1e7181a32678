# A running job of 6e56040 halts at the upgrade if its file input has a new file

**Found by** the independent test of the fix named below.

**Promise.** C6; a job that works in 6e56040. Regression of 86226a1b.

**Trigger.** A job reads a Kafka stream with clock limits, of which a partition has at most 10,000 offsets, and a table from a directory. A file was added to the directory, which the running job and its recoveries ignore. The cluster is restarted with this revision. The job halts: "the file 2.jsonl was added". Restarted with 6e56040, it continues.

**Cause.** WorkerAttempt.java:359 leaves a bounded source out "because a preparation refuses an added file", but it decides for each source, and the preparation checks all sources (JobPreparer.createRestorePoint). By the code, a new Kafka partition has the same effect.

**Open. Untried:** A preparation that is no submission keeps the saved positions of bounded sources and does not discover them. Then bounded sources can also have the search for first records.

`reproduce` downgrades the manifest. `OLD_CHECKOUT=CHECKOUT` uses the real build, with the same result.

**Second trigger.** `mkdir OUT/archive` in place of the added file also halts the job (run twice); a restart with 6e56040 ignores it. So the search should run without the other checks of a preparation.

**Test.** The expected failure `kafka/old-job-halts-at-added-file`.
