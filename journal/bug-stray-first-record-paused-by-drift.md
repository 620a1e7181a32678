# The drift limit hid a stray first record, and its partition's readings became late

**Found by** the independent test of the meter job and input formats.

**How it showed.** A checkpoint saved a first record that was 10 days ahead. After a restart with a backlog in both partitions and `--on-clock-jump 1:0=reject`, an alarm was raised many minutes late, or never.

**Cause.** The stray watermark paused its partition, so the record that halts the job was not read while another partition had a backlog. Checkpoints meanwhile moved the job watermark past the unread records.

**Fix.** While a first record has not been compared with the next, its partition is never paused. If it has a backlog, the pace is unknown, and its task reads it before it sends a barrier.
The pace alone does not suffice: it arrives late in other tasks, and does not reach sources of other shuffles.

**An attempt that failed.** A barrier that always waits for the fetch broke the simulator's bound on lag (seed 834). It now waits only if the first record was restored; otherwise only the pace limits the other partitions.

**Cost.** While a partition with exactly one valid record cannot be fetched, other partitions pause, and after a restart each barrier is delayed by 5 s.
If that record is more than `--max-clock-jump` ahead of the restored job watermark, no checkpoint or savepoint is taken until the partition answers.

**Test.** `SavedClocksTest.publishesNoBacklogBeforeStrayFirstRecordIsCompared` and `stopsWhileRecordAfterPlausibleFirstRecordIsUnavailable`.
