# With a slow store, a worker got its tasks back late

**Found by** seed 1 of `PartialCutTest.movesTasksOffCutOffWorkerAndBackWhileEachProbeIsSlow`, on one revision. Each read takes 5 s there, and the worker must have tasks 90 s after its cut has ended.

**Causes.**

1. A failed probe excluded a worker for 30 s more, also if it passed the next one. It got no probe in that time, so the delay showed nothing.
2. The switch waits for the pending checkpoint and the last one. Each took up to 30 s, because a lookup read a table's index and then its block, although both had only a few hundred bytes.

**Fix.** An exclusion lasts 30 s from its start, and then until the worker has passed the probe of each comparison that it has failed. A worker that keeps failing thus still costs at most one restart in 30 s.
A lookup reads a table with up to 16 KiB of blocks in one request.

| Seconds until the worker has tasks | Seeds | Median | Worst | Over 90 s |
| --- | --- | --- | --- | --- |
| Before | 100 | 72 | 133 | 8 |
| Small tables in one request | 60 | 63 | 88 | 0 |
| Also the shorter exclusion | 100 | 37 | 52 | 0 |

**Considered.** Renewing the exclusion only for the next round. No round runs between two attempts, so a restart would give tasks to a worker that is still cut off.

**Tests.** `PartialCutTest.returnsTasksSoonAfterWorkerPassesProbe` and `RecordPrefetchTest.readsEachSmallTableInOneRequest`; both failed before.
