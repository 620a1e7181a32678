# Upserts left old values in a topic of another partitioner

**Found by** reading `StreamBinder`.

**How it showed.** A named topic was accepted although its producer had not used murmur2, so a key's old value stayed in another partition.

**Cause.** Only the job's own option `partitioner` was checked.

**Fix.** An upsert stream is refused if a key among the last 16 offsets of a partition belongs to another partition.

**Cost.** One more fetch for each partition at the first submission. Misplaced keys before that tail go unnoticed.

**Test.** `PartialAbortTest.refusesUpsertsIntoTopicOfAnotherPartitioner`.
