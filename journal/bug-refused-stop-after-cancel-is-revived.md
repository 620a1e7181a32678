# The repetition of a refused stop ended a resumed job

**Found by** the independent test of the fixes for stops during a cancel.

**How it showed.** After a cancel with unpublished output, a stop got 409. Its repetition after a resume stopped the job. Rows were exact.
In the simulator, refused submissions, upgrades and rescales took effect likewise, and a repetition failed at the snapshot store while its first attempt succeeded.

**Cause.** The job's record had the ids of accepted and withdrawn requests, but of no other refusal. Each attempt was decided on its own.

**Fix.** One rule, in `RequestOutcomes`: a request id has one outcome, which is in the job's record before it is reported. A repetition shares the result of an attempt in progress, and each refusal writes the id.
This replaces the two waits of a repeated rescale. A stop also looks for its published savepoint after each wait, since an earlier leader may have accepted it.

**Cost.** One write for each refusal. Refused ids have their own limit of 64, about 3 KB, so they evict no accepted id. If a refusal is lost, the repetition does not name its cause; a new command does.
An outage (504), a missing job or savepoint (404) and a full record write no id, so such an attempt counts as one that never arrived.

**Test.** `RequestIdTest.refusesRepetitionOfRequestRefusedAfterCancel`, `keepsRefusedSubmissionsWithoutEvictingAcceptedIds` and `sharesResultOfPendingAttemptDuringStoreOutage`, in the simulator. The finder's script passed on real processes.
