# A stray first record that 6e56040 had saved never halted the job

**Found by** the independent test of the meter job and input formats, as a lead.

**How it showed.** 6e56040 saved a partition after its first record, which was 10 days ahead. After the upgrade, the job did not halt at the second record and lost an alarm.

**Cause.** Manifests before version 5 have no `firstOffset`.

**Fix.** In such a manifest, a partition with a clock whose position is one after its start offset gets it. That release has expired state at its first watermark, so the watermark is never taken back:
the rejected partition joins the others, and if none is behind it, the rejection is refused.

**Not covered.** A position further on, such as after a transaction marker or an invalid record, cannot be told from one after two valid records, and its clock is trusted.

**Cost.** A job that 6e56040 saved with nothing but a stray record must start anew to reject it.

**Test.** `JobPreparerTest.marksOldFirstRecordButKeepsTheWatermarkAtWhichStateHasExpired`.
