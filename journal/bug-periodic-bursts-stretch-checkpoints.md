# Periodic bursts for one key stretched checkpoints

**Found by** the independent test of 16720a67, which caused it.

**How it showed.** Every 8 s, one key got 2.8 s of work. After three to six bursts, checkpoints took 1.2 to 3.3 s at an interval of 1 s. Before, the longest took 0.35 s.

**Cause.** The task was mostly idle, so its queue counted as [transient](transient-queues.md), also for the sender of the bursts. That sender's window grew, the next queue was longer, and the longer peak raised the limit again.

**Fix.** A queue is transient for a sender only if the task would need at most twice the target time for that sender's bytes from every worker (`SendWindow.computeTransientNanos`).
The sender of a burst therefore gets back pressure, and the others continue.

| Worst alignment in `ClusterModel`, s | 1 sender of 2 workers | 1 of 8 | 8 of 8 |
| --- | --- | --- | --- |
| bc513d5b | 0.11 | 0.15 | 0.40 |
| 16720a67 | 2.03 | 2.16 | 2.42 |
| Rejected: only the sender's own bytes count | 0.21 | 0.34 | 2.07 |
| **The fix** | 0.13 | 0.15 | 0.65 |

**Cost.** In the model's storm with a slower worker, the worst backlog went from 0.6, 3.3, 2.1 and 1.8 s to 1.0, 4.5, 1.3 and 3.7 s, and the time without credit from 11 to 12%.

**Test.** `SendCreditTest.boundsTheQueueOfPeriodicBurstsForOneTask`.
