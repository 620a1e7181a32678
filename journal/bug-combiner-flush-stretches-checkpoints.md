# A combiner's table bypasses the send window

**Found by** the independent test of the core.

**How it showed.** A backlog of distinct keys passed `sumRecords` and then a keyed function that took 1 ms. At an interval of 1 s, publications were 3 s, 13 s and then over 30 s apart.
6e56040 has it too.

**Cause.** The table grows fourfold at each overflow, up to 65,536 groups in each task. Groups take no credit, but all are emitted ahead of the next barrier.
A slow function in the same task had the same effect. `combineRecords` and windows use the same class.

**An attempt that failed.** 6246d28f limited a table to twice its share of the send window, and to what the task emits in 150 ms. Publications were then at most 2 s apart.
But with a few more keys than that limit, almost no record found its group. Its independent test summed 400 keys before a function of 1 ms: 35,300 records in 30 s, where 6e56040 finishes 5 million.
A windowed count over a link of 3 MB/s fell behind too. A lag without a bound is worse than a late checkpoint, so the commit was undone.

**A second attempt that failed.** A full table kept its groups, and passed the records of new ones on. The limit was set by hand to one interval of work, 2,000 groups.
With 3,000 keys in turn, the job read 43,087 records in 20 s instead of 2.9 million.

**A third attempt, which is not merged.** The table grew only after five overflows in 1 s, or if a sixteenth of its groups had been in an earlier table, judged by fingerprints of their hashes.
Publications of distinct keys were then at most 2 s apart, and the 400 keys finished. With a cheap function, five key distributions gave between 16% fewer and 17% more sums, in one run each.
But 20,000 keys in turn still stretched checkpoints to 10 s, and 287,067 records were published in 45 s instead of 707,654. The meter job was not measured.

The windowed count over the slow link fell behind with both attempts, and also without either: a median lag of 21 to 24 s, where 6e56040 has 1.3 s.
With a heap of 1 GiB instead of 512 MiB it keeps up, with and without the third attempt. The likely cause is the [heap limit of the table](bug-window-combiner-ignores-key-size.md), which holds fewer than its 40,000 keys.

**Fix.** A table is flushed when its *new* groups exceed the groups that the combiner has emitted in the last two flush periods (`NewGroupLimit`). Back pressure and the time of a consumer in the same task both lower that count.
A group is new unless a bit set has its hash; the set is cleared after as many groups as the largest table holds. So distinct keys pass in small flushes, and recurring keys merge from their second round on.
The case's publications were then at most 2 s apart. A job that keeps up flushes in each period, so it reaches the limit only while its rate doubles.

**Cost.** One bit test for each group that is added while the limit is below the table's capacity, and 128 KiB for the largest table. After an idle time, the first round of each key is merged less. The meter job was not timed.

**Open.** If one record for each *recurring* key takes longer than an interval, checkpoints still stretch: to 15 s for 30,000 keys at 1 ms. Each checkpoint must deliver every group that its input touches.
So a shorter one covers at most one record for each key and merges nothing, and the lag grows without a bound. No design keeps both.

**Tests.** `GroupingOperatorTest`. The expected failure `files/recurring-groups-stretch-checkpoints` shows what is open; the original case was `files/combiner-flush-stretches-checkpoints`.
