# With an empty partition, a checkpoint passed the backlog behind a stray first record

**Found by** the independent test of the input fixes.

**How it showed.** A checkpoint saved a stray first record while another partition was empty. After a restart with the stray record's broker down, and a rejection, an alarm came 8 minutes late.

**Cause.** The restored job watermark was unset, so the record counted as plausible, and the [barrier waited](bug-stray-first-record-paused-by-drift.md) only 5 s.

**Fix.** Without a restored job watermark, the barrier waits until the partition answers.

**Cost.** A job without a watermark takes no checkpoint or savepoint after a restart while a partition with exactly one valid record cannot be fetched, even if that record is correct.
That includes a job with clock limits and no keyed function.

**Test.** `SavedClocksTest.defersBarrierForFirstRecordWhileJobHasNoWatermark`.
