# The drift limit hid a stray first record, and its partition's readings became late

**Found by** the independent test of the meter job and input formats.

**How it showed.** A checkpoint saved a first record that was 10 days ahead. After a restart with a backlog in both partitions and `--on-clock-jump 1:0=reject`, an alarm was raised many minutes late, or never.

**Cause.** The stray watermark paused its partition, so the record that halts the job was not read while another partition had a backlog. Checkpoints meanwhile moved the job watermark past the unread records.

**Fix.** While a first record has not been compared with the next, its partition is never paused. If it has a backlog, the pace is unknown, and its task reads it before it sends a barrier.
The pace alone does not suffice: it arrives late in other tasks, and does not reach sources of other shuffles.

**An attempt that failed.** A barrier that always waits for the fetch broke the simulator's bound on lag (seed 834). It now waits only if the first record was restored; otherwise only the pace limits the other partitions.

**Cost.** While a partition with exactly one valid record cannot be fetched, other partitions pause, and after a restart each barrier is delayed by 5 s.
If that record is more than `--max-clock-jump` ahead of the restored job watermark, no checkpoint or savepoint is taken until the partition answers.

**Still open.** Checkpoints can move the job watermark while the second record is unavailable. If its fetch stalls while the job runs, or for over 5 s after a restart without a job watermark,
only the drift limit restrains the other partitions. If it has not been written, nothing does. After the rejection the partition joins at that watermark, so its readings are late, which the contract forbids.
With Kafka and 5 minutes of another partition, an alarm was missing both when a proxy held the fetch and when the records were written later. The restart was not tried.
The expected failure `kafka/stray-first-record-closes-windows` shows the later write.

A barrier that waits for the fetch is the failed attempt above, and does not help with a later write. Until the second record exists, the input equals a correct one whose partition is ahead,
and for that the contract requires the windows to close. So the watermark cannot be held either.
Nor can the rejection take it back: a feeder may have meters in both partitions, so its minutes were evaluated and published without those readings, and an alarm cannot be retracted.
A fix therefore needs another contract, such as one in which a clock starts only with its second record.

**Test.** `SavedClocksTest.publishesNoBacklogBeforeStrayFirstRecordIsCompared` and `stopsWhileRecordAfterPlausibleFirstRecordIsUnavailable`.
