# A combiner's table bypasses the send window

**Found by** the independent test of the core.

**How it showed.** A backlog of distinct keys passed `sumRecords` and then a keyed function that took 1 ms. At an interval of 1 s, publications were 3 s, 13 s and then over 30 s apart.
6e56040 has it too.

**Cause.** The table grows fourfold at each overflow, up to 65,536 groups in each task. Groups take no credit, but all are emitted ahead of the next barrier.
A slow function in the same task had the same effect. `combineRecords` and windows use the same class.

**An attempt that failed.** 6246d28f limited a table to twice its share of the send window, and to what the task emits in 150 ms. Publications were then at most 2 s apart.
But with a few more keys than that limit, almost no record found its group. Its independent test summed 400 keys before a function of 1 ms: 35,300 records in 30 s, where 6e56040 finishes 5 million.
A windowed count over a link of 3 MB/s fell behind too. A lag without a bound is worse than a late checkpoint, so the commit was undone.

**Open.** Untried: a limit of one checkpoint interval of work, beyond which the table keeps its groups and passes only the records of new ones on.

**Test.** The expected failure `files/combiner-flush-stretches-checkpoints`.
