# A combiner's table bypassed the send window

**Found by** the independent test of files and the API.

**How it showed.** A backlog of distinct keys passed `sumRecords` and then a keyed function that took 1 ms. At an interval of 1 s, publications were 3 s, 13 s and then over 30 s apart.
6e56040 has it too.

**Cause.** The table grew fourfold at each overflow, up to 65,536 groups in each task. Groups take no credit, but all are emitted ahead of the next barrier.
A slow function in the same task had the same effect. `combineRecords` and windows use the same class.

**Fix.** `GroupLimit` measures what a group of the latest emission cost. A table holds at most twice its task's share of each send window that its groups reach,
and what the task emits in 150 ms, but at least 16 groups. The limit is computed again after each run of records, and also bounds the run.
The finder's script now sees 42 publications in 45 s, at most 2 s apart.

**Cost.** A table whose groups exceed the limit merges less; a job with many groups was not measured.
The meter job's throughput is unchanged within the noise, [measured with the next fix](bug-slowed-channel-stretches-checkpoints.md).

**Test.** The two summation tests of `SlowFunctionTest`. Their longest checkpoint took 18 s of simulated time before the fix, and takes less than 1 s now.
