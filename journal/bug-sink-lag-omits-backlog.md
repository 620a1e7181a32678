# A slower sink's lag omitted its backlog

**Found by** an independent check of recorded requests.

**How it showed.** A sink had published a checkpoint from early in a catch-up. Once the faster sink had caught up, the slower one showed 5 s at a true lag of 32 s (`record/sink-lag-omits-backlog`).

**Cause.** A sink's lag was the fastest sink's plus the difference of their trigger times, so it had the fastest sink's backlog.

**Fix.** The leader keeps, for each published checkpoint that a sink still has as its last, the time of the oldest input that it lacks.
The first fix kept those only in memory, so after a change of leader a dead sink showed 27 s at a true 54 s, as an independent test of the status found (`sink-lag-drops-at-failover`).
The job history, now version 4, has the entry of each slower sink, and is written at once when a sink falls behind during a backlog: with only the periodic write, the case still failed. While that sink then catches up through the earlier leader's other checkpoints, its lag uses the difference.

**Cost.** 16 bytes of numbers for each checkpoint of a sink's backlog.

**Test.** `LagTrackerTest.keepsTheBacklogOfAnEarlierCheckpointForASlowerSink`.
