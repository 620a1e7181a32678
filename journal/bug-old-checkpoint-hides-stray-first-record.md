# A stray first record that 6e56040 had saved never halted the job

**Found by** the independent test of the meter job and input formats, as a lead.

**How it showed.** 6e56040 saved a partition after its first record, which was 10 days ahead. After the upgrade, the job did not halt at the second record and lost an alarm.

**Cause.** Manifests before version 5 have no `firstOffset`.

**Fix.** In such a manifest, a partition with a clock whose position is one after its start offset gets it. That release has expired state at its first watermark, so the watermark is never taken back:
the rejected partition joins the others, and if none is behind it, the rejection is refused.

A position after a transaction marker or an invalid record looks like one after two valid records. So `FirstRecordSearch` reads the partition again, up to its second clock value, if at most 10,000 offsets were read.

**Still open.** That read needs the position at which the job started, and the manifest has only its offset. A source yields start positions only for a new job, and after retention, or with `start=latest` or a consumer group, those differ.
Deleted records leave no evidence at all. The clock is then trusted; see the expected failure `kafka/old-stray-record-with-latest-start`. A job saved by the real 6e56040 gave the same result, and so did the control.

**Cost.** A job that 6e56040 saved with nothing but a stray record must start anew to reject it. The first resume of a job with clock limits discovers its input twice, if a partition has so few offsets.

**Test.** `JobPreparerTest.marksOldFirstRecordButKeepsTheWatermarkAtWhichStateHasExpired` and `readsOldPartitionAgainToFindItsOnlyClockValue`.
