# A long halt message blocked the job and `weir cancel`

**Found by** the independent test of the core.

**How it showed.** An invalid cell of 200,000 bytes left the job `running`, with a record that ZooKeeper could not store.

**Cause.** The halt message held the whole detail, and went into the job's record. That write was retried without end, and all later ones waited behind it.

**Fix.** The record keeps the first and last 1,000 characters, which have the position and the next step. `RecordLimit` reserves room for them; see [the savepoints](bug-savepoints-overflow-job-record.md).

**Cost.** The middle of a long message is lost.

**Test.** `JobSizeLimitTest.keepsPositionAndNextStepOfLongHaltMessage`.
