# The lag stayed low while workers could not read the input

**Found by** the independent test of recorded histories.

**How it showed.** The status gave 0.4 s at a true lag of 135 s.

**Cause.** A record that no reader knew of was taken as absent.

**Fix.** A partition whose end is not current counts from the last observation of that end. A Kafka reader also reports the ends that it does not know yet, and ages those of unconfirmed leaders. Counting every partition from its last point was rejected, since files report no ends.

**Cost.** The lag of an idle partition grows too while it is unreachable.

**Test.** `StatusTest.countsLagFromLastObservedEnd`, `KafkaSourceFaultTest.followsNewLeaderAndWaitsForPartitionWithoutOne`.
