# Transient failures of a callback halted a job with a backlog in many partitions

**Found by** the independent test of the stores. The fix of [the throwing callback](bug-throwing-callback-never-halts.md) caused it.

**How it showed.** A job read 1,500 files, and a callback failed once in each attempt, after about eight checkpoints. The job halted at the third failure.

**Cause.** A partition that the reader had not reached yet counted as stalled, so no checkpoint passed the failure.

**Fix.** When four saves of an attempt have each reached further partitions, the earlier failures without a record count only towards the history's limit of 100 (`RestartPolicy`).
Forgetting them would restart a job with a permanent failure forever.

**Failed attempt.** Counting every save with new input delayed the halt in `JobProgressTest.haltsAtThrowingCallbackAlthoughAnotherPartitionAdvances`.

**Cost.** A permanent failure of a timer or callback halts the job after 100 failures instead of three, if each attempt first saves four such checkpoints.

**Not covered.** Three equal failures with fewer than four such checkpoints between them still halt a job whose reader has not reached every partition.

**Test.** `RestartPolicyTest.haltsLaterIfSavesReachFurtherPartitions`.
