# After the allowed delay is raised, a backlog is replayed at a quarter of the rate

**Found by** the independent test of the fix named below.

**Promise.** B9 and B5: a replay catches up. Rows stay right.

**Trigger.** A job that had caught up is upgraded from an allowed delay of 1 minute to 1 day, and then has a backlog (16 partitions, one record a second each, 1 ms a record).

**Effect.** 2,555 records/s instead of 11,575. By the code, it lasts until the partitions catch up or event time has advanced by the increase.

**Cause.** `9b3c34d3`, `PartitionCursor.java:225`: the pace's advance is `pace clock - new delay - restored watermark`, but that watermark has the old delay. The advance stays 0, so `DriftLimit.computeReplayLimit` stays at 1 s, and partitions read in turns. A job that already had a backlog keeps its saved leads, and did not show it.

**6e56040** passes (13,152 records/s), as does `--control` (12,846).

**Open. Untried:** Give `DriftLimit` the lowest restored clock, and compute lead and advance from clocks. That also replaces `extraLeadMillis`.

**Test.** The expected failure `stores/raised-delay-serializes-replay`.
