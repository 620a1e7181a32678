# A stray first record that 6e56040 had saved never halted the job

**Found by** the independent test of the meter job and input formats, as a lead.

**How it showed.** 6e56040 saved a partition after its first record, which was 10 days ahead. After the upgrade, the job did not halt at the second record and lost an alarm.

**Cause.** Manifests before version 5 have no `firstOffset`.

**Fix.** In such a manifest, a partition with a clock whose position is one after its start offset gets it. That release has expired state at its first watermark, so the watermark is never taken back:
the rejected partition joins the others, and if none is behind it, the rejection is refused.

A position after a transaction marker or an invalid record looks like one after two valid records. So `FirstRecordSearch` reads the partition again, up to its second clock value, if at most 10,000 offsets were read.

That read starts at the position from `Source.findStartPositions`, which Kafka derives from the saved start offset.

**Attempts that failed.** The start positions of a new job differ from the saved ones with `start=latest`, so the clock was trusted and both alarms were missing.
Assuming a single record in an unreadable partition whose clock leads by more than a jump [rejected valid readings](bug-old-range-rejects-valid-readings.md) and [halted correct jobs](bug-old-job-halts-at-late-reading.md).

**Still open.** If the records cannot be read, the stray clock is trusted; see the expected failures `kafka/old-stray-clock-without-reference` and `kafka/old-stray-record-deleted`.
The checkpoint then equals one with several valid records. Marking all such partitions was rejected: `SavedClocks` may take the job watermark back if all have only one record, which would reopen closed windows.

**Cost.** A job that 6e56040 saved with nothing but a stray record must start anew to reject it. The first resume of a job with clock limits discovers its input twice, if a partition has so few offsets.

**Test.** `JobPreparerTest.marksOldFirstRecordButKeepsTheWatermarkAtWhichStateHasExpired`, `readsOldPartitionAgainToFindItsOnlyClockValue` and `marksLeadingOldPartitionOnlyIfItsSingleRecordIsRead`;
the script `kafka/old-stray-record-with-latest-start`.
