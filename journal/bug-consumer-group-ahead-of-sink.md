# The consumer group was ahead of a sink that was down

**Found by** an independent test of the operator's tools.

**How it showed.** A lag monitor showed offset 20 while PostgreSQL had 10 readings (`utility/consumer-group-ahead-of-lagging-sink`).

**Cause.** Only the first sink reported its offsets.

**Fix.** Every sink reports its last commit, but only if the job record shows no other sink behind it. The slowest always passes that check. At the end of the input, the first sink waits up to 3 s for the others, because sinks that finish together would each see another behind.

**Cost.** With several sinks and a `group`, one more read of the job record for each sink every 5 s.

**Test.** `OffsetReporterTest.reportsOnlyWhatTheOtherSinksHave`, and the script, which is now a regular test.
