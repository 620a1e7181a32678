# Transient failures of a callback halted a busy job

**Found by** the independent test of the core. The fix of [the throwing record](bug-throwing-record-never-halts.md) caused it.

**How it showed.** A callback failed now and then, and succeeded after each restart. The job halted at the third failure, although it had published the input of the first two.

**Cause.** In a job with event time, only a higher watermark passed a failure without a record. An idle partition holds the watermark back while the job is busy.

**Fix.** Such a failure is also passed when the streams have advanced, and each of their partitions has advanced or is idle (`FailurePoint`). A partition is idle if it is at the end that its reader
reports, or if the readers were caught up at five checkpoints of the attempt.

**Cost.** None beyond the earlier rule's. If an idle partition holds the watermark back and its reader reports no end offsets, three equal failures still halt the job unless five checkpoints,
or a minute of them, lie between two.

**A second fix.** In `files/transient-failures-halt-job`, a callback failed once at every second checkpoint, and the job exited with code 6 at the third failure. A failure now carries the hash of its key.
Two failures are the same only if they have one key, or no input was saved between them (`FailurePoint.isRepeatedBy`); the second condition keeps the halt at three for a callback that always throws.
A permanent failure that moves to another key after each save halts at 100. `JobProgressTest.continuesAfterTransientCallbackFailuresOfDifferentKeys` shows the fix.

**Still open.** The expected failure `files/transient-failures-of-one-key-halt-job` has the same failures at one key.
It finishes if the reader reports the idle partition's end, as Kafka's does. Without an end, an idle partition looks like one whose failing record has not arrived yet,
so an earlier pass could restart a job with a permanent failure forever. The [rule for backlogs](bug-transient-callback-halts-backlog.md) does not cover it, because its checkpoints reach no further partition.

**Test.** `JobProgressTest.continuesAfterTransientCallbackFailuresBesideIdlePartition`; `RestartPolicyTest`. The latter's test that only the watermark passes such a failure asserted this bug.
Its replacement keeps that assertion for a stalled partition.
