# `weir lag` missed records in a new partition, or behind an open transaction

Found by the independent test of upgrades and tools.

**How it showed.** Ten seconds after such a record was written, and with no commit record that covered it, the lag was 0.

**Cause.** The command listed the partitions once, and asked for last stable offsets.

**Fix.** Each sample also asks for the partitions, and a new one counts from the last request that did not see it. The ends are high watermarks.

**Cost.** One more request for each sample, and the lag rises while the broker that got it does not answer. The records of an open transaction count from their append.

**Test.** `LagMonitorTest.startsAtLastCommitAndCountsRecordsThatNoJobCanReadYet`.
