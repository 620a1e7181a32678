# A job with a reference table never halted at a recurring exception

**Found by** the independent test of Kafka input.

**How it showed.** The job restarted over 100 times in 45 s, and published an empty checkpoint each time.

**Cause.** The checkpoint that only loads the tables counted as progress.

**Fix.** See [the throwing record](bug-throwing-record-never-halts.md). The offsets of tables show no progress of the streams.

**Cost.** As there.

**Test.** `JobProgressTest.haltsAtThrowingRecordAlthoughEachAttemptSavesItsTables`.
