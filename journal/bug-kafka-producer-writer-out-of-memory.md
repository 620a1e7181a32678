# The producer writer filled the heap while a broker paused

**Found by** the independent test of outputs.

**Symptom.** With `--kafka-writer producer`, 5 million small rows and a pause of 20 s ended a process with a heap of 512 MiB.

**Cause.** Only `buffer.memory` limited the unacknowledged records. It counts compressed bytes, and not the future and callbacks of each record.

**Fix.** `UnacknowledgedRecords` allows 4 MiB for each session, and counts each record with its uncompressed size and 200 bytes more.

**Cost.** This writer sends at most that much for each round trip. Its rate was not measured again.

**Test.** `WriteLimitTest.producerStopsReadingRowsWhileBrokerIsSilent`.
