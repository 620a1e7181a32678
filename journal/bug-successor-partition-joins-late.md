# The records of a successor partition are late

**Found by** the independent test of [the fix for ended sources](bug-unbounded-source-finishes-early.md).

**How it showed.** One of two partitions ended, and all 100 records of its successor were late. 6e56040 has it too.

**Cause.** The end raises the watermark to that of the other partition, and that checkpoint is saved before the next check finds the successor.

**Open.** Waiting for a check at each end would widen [another bug](bug-frequent-segments-prevent-checkpoints.md). Untried: holding an ended partition at its last watermark until a later check has passed.

**Test.** The expected failure `stores/successor-partition-joins-late`.
