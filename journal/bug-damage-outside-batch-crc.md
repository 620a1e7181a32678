# Damage outside a batch's CRC moved the read position

**Found by** an independent test of connectors.

**How it showed.** One bit lowered a base offset on a follower, and the job lost 4 records and repeated 4 (`damaged-base-offset-loses-records`). One raised a leader epoch, and the job never read again (`damaged-leader-epoch-stops-job`).

**Cause.** The CRC covers neither field. A response's first batch could start anywhere below the position, and the position saved any epoch.

**Fix.** For both readers, a batch that starts below the position must be the position's last batch. The direct reader also requires a follower's epochs to ascend up to the current one.
A follower that fails either check is left for the leader. A leader's overlap halts the job before a record is skipped, and its impossible epoch is saved as unknown.

**Cost.** One comparison for each batch. An epoch that is damaged into another possible one can still halt the job as a truncation.

**Test.** `FailedFollowerTest.readsBatchFromLeaderIfTheFollowersHeaderIsDamaged` and `BatchChunkTest.refusesFirstBatchThatOverlapsAnotherOne`.
