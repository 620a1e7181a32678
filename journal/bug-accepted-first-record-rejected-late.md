# Accepting and then rejecting a stray first record lost an alarm

**Found by** the independent test of the meter job and input formats, as a lead.

**How it showed.** After `accept`, the job halted at the second record, which was more than the retention behind. After `reject`, the partition's readings were late.

**Cause.** That halt took a checkpoint, in which the stray watermark let the other partitions move the job watermark past the unread records.

**Fix.** The halt takes no checkpoint, like the one at the first record, and names both records.

**Cost.** Rows since the last checkpoint are published only after the decision.

**Test.** `SavedClocksTest.rejectsStrayFirstRecordAfterItsAcceptanceHasHaltedTheJob` and `ClockGuardTest`.
