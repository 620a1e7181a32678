# A stop waited for Kafka if the drift limit had paused a live source

**Found by** the independent test of [the fix for stops during an outage](bug-stop-waits-for-unreachable-input.md).

**How it showed.** Three orders arrived while their source was paused, and the broker was killed 2 s later. After they were processed, `weir stop` had not returned within 25 s.

**Cause.** `WatermarkAdvanceTracker` sampled end offsets only when a watermark advanced. So it dated the orders after the outage had begun, and their checkpoint needed a new check for partitions.

**Fix.** A source task samples in its step, which also runs while it is paused, back-pressured or waiting for tables.

**Cost.** An idle source task also lists its end offsets twice a second.

**Test.** `AddedPartitionTest.publishesRecordsThatArrivedWhileNothingWasRead` and the script `kafka/paused-source-blocks-stop`.
