# A source with short segments saves no checkpoint

**Found by** the independent test of [the fix for ended sources](bug-unbounded-source-finishes-early.md), which caused it.

**How it showed.** With a new segment each second and a discovery of 1.2 s, 100 of 3,000 rows were published in 29 s. 6e56040 finishes early and loses the rest, which is worse.

**Cause.** Each attempt reads all its partitions to their ends. The check before the save then finds a new one, and restarts the job.

**Open.** Untried: saving an ended partition as unfinished until a later check has passed.

**Test.** The expected failure `stores/frequent-segments-prevent-checkpoints`.
