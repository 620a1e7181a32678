# With empty caches, late readings delay alignment

**Found by** the [independent check](independent-check.md).

**How it showed.** On a saturated store, the first checkpoint after a restore [aligned in 22 to 36 s](alignment.md).

**Cause.** The records ahead of a barrier are bounded, by the credits and by 2,048 deferred records for each operator. Their time is not, because each may need a remote read.
A task returned credit for records that were only deferred. Deferring takes no time, so the send window grew as if the task were fast.

**Fix.** A credit request waits until no more deferred records remain than the task has recently processed in one second (`PendingCredits`).
After a trigger, a watermark that would wait for deferred records is skipped, because the barrier carries one. The reads on both sides of it then overlap.

The simulator gave these times for a burst of 10,000 uncached records after a restart, with three seeds each.

| Credit waits for | Longest checkpoint at 50 reads a second | Whole burst at 100 ms a read |
| --- | --- | --- |
| No deferred record, as before | 197 s | 5.3-5.4 s |
| All of them (rejected) | 6.3-7.0 s | 94 s |
| All but those of 250 ms (rejected: 76-171 s at 300 ms a read, against 17-143 s) | 6.3-7.0 s | 5.6-6.3 s |
| All but those of 1 s | 6.3-7.0 s | 5.4-5.8 s |

With 50,000 records, the longest checkpoint fell from 282 s to 7-20 s. At 300 ms a read, that burst took 815 s before, and takes 101-785 s now.
Without the skipped watermarks it took about 2,000 s.

**Cost.** With a checkpoint interval of 5 s, that burst takes 1.2, 1.4 and 1.5 times as long at 200, 300 and 600 ms a read, and 1.06 times at 100 ms.
While nothing is deferred, credit returns at once, as before: 2,054 of 3,000 seeds have an unchanged trace. No throughput benchmark was run.

**Limits.** A checkpoint on a saturated store can still exceed a short interval, because the window overshoots. A barrier also waits for the window that was sent before a slowdown.
A worker that survives a recovery keeps its window. The restore of the independent check was not repeated.

**Test.** `UncachedStateTest` and `PendingCreditsTest`. They replace a test on real processes, with MinIO at 50 range reads a second, which required two checkpoints within 15 s.
It failed before the fix, and took 6.8 and 8.7 s with it.
