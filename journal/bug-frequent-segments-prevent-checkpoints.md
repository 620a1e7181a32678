# A source with short segments saves no checkpoint

**Found by** the independent test of [the fix for ended sources](bug-unbounded-source-finishes-early.md), which caused it.

**How it showed.** With a new segment each second and a discovery of 1.2 s, 100 of 3,000 rows were published in 29 s. 6e56040 finishes early and loses the rest, which is worse.

**Cause.** Each attempt reads all its partitions to their ends. The check before the save then finds a new one, and restarts the job.

**Fix, without event time.** Such a source needs a check only before its end is saved. So in an attempt's first checkpoint each task keeps one partition unfinished (`SourceTask`), and the periodic check omits the source until that is saved (`InputCheck`).
Every attempt then saves once. The case `stores/frequent-segments-prevent-checkpoints` published 2,800 of 3,000 rows in 29 s.

**Cost.** An unbounded source that ends within an attempt's first checkpoint takes a second one.

**Open, with event time.** A checkpoint advances the watermark, which a partition that existed before its records must not miss. If every check finds a new one, none is saved, whether or not partitions end.
Holding the ends does not help, because the records advance the watermark too. Untried: limiting the first checkpoint to end offsets that were fetched before the discovery, which needs a source that tells them.

Two tests of `LostManifestTest` needed a second restart before a save, so their source now has event time. Their assertions are unchanged.

**Tests.** `AddedPartitionTest.savesCheckpointsWhileEachCheckFindsNewPartition`, and the expected failure `stores/frequent-timed-segments-prevent-checkpoints`.
