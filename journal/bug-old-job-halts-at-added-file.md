# A running job of 6e56040 halted at the upgrade if its file input had a new file

**Found by** the independent test of [the search for first records in a recovery](bug-restarted-old-job-trusts-stray-record.md), which caused it.

**How it showed.** A job read a Kafka stream and a table from a directory, to which a file had been added. After the cluster's upgrade it halted with "the file 2.jsonl was added". A new directory in its output had the same effect.

**Cause.** The search is part of a preparation, which made all checks of a submission. A new Kafka partition starts the same preparation.

**Fix.** A preparation that is no submission keeps the positions of bounded sources and the shard counts, as a recovery does. It neither discovers those sources nor calls `Sink.prepareStreams`.

**Cost.** A new input partition no longer updates the shard counts; a submission does.

**Test.** `JobPreparerTest.runningJobIgnoresEntriesAddedToBoundedInputOrOutput` and the script `kafka/old-job-halts-at-added-file`.
