# An erasure's scan blocked the barrier

**Found by** the developers, from [the design](erasure.md). It had no case.

**Cause.** Timers and sparse history are ordered by time, so the times of one key need a scan of their runs. The task did that at the erasure's barrier: 3.6 MB of reads for 60,000 keys.

**Fix.** The scan is now the last part of the erasure's preparation, and runs in the background (`ErasureSearch`). The barrier scans only the runs with a later snapshot.

**Cost.** One or more further checkpoints before an erasure, if those runs exceed 256 KiB.

**Not covered.** The barrier still visits the timer rows in memory, and scans everything if the task has restarted since the preparation.
On file input, an erasure still waits for the end of all files.

**Test.** `ErasureCostTest.searchesTimersAndHistoryBeforeTheErasuresBarrier`.
