# The time of a worker was quadratic in its tasks

**Found by** an independent test of the limits: 4,000 tasks on one worker processed 2,300 records/s.

**How it showed.** Four million records of eight files passed two keyed functions, of which the second needs their order. The times are of single runs on four cores of a loaded machine, and include the start.

| Seconds, each change added to the previous | 40 tasks | 400 tasks | 4,000 tasks |
| --- | --- | --- | --- |
| Before | 4.4 | 25% of the input in 50 | Not run |
| The minimum of the inputs is a tree (`MinimumTree`) | | 9% in 20 | |
| A source announces the requested frontier, and not its own clock | 6.1 | 71% in 20 | |
| From 64 tasks on, local messages are coalesced | 4.8 | 11 to 13 | 30 |

**Cause.** Each progress message scanned all inputs, and each change of their minimum went to all tasks at once. Every source task announced another frontier, so the minimum changed once for each of them.
The resulting delay shrank the window of the order, which made more such rounds. Credit requests were as frequent.

**Fix.** As in the table: 64 local tasks count as one link in `FlushPolicy`. Three smaller scans ran once for each task, and now run once for each checkpoint or attempt:
the eviction of `RootCache`, the size of the unsent bundle, and the search for accounts of earlier epochs.

**Cost.** With 64 or more tasks on a worker, each 64 add 1.5 ms to a credit's delay, and 38 ms to the flush period. Barriers do not wait.

**Test.** `LocalProgressTest`. The three smaller scans have none.
