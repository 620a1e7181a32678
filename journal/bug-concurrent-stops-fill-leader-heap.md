# Stopping several jobs at once ended the leader and the standby

**Found by** the independent test of the stores.

**How it showed.** 8 jobs with 60 MB of state each were stopped at once, with 2 MB/s for each S3 connection. Both coordinators, with 128 MiB of heap, exited with an `OutOfMemoryError`.

**Cause.** The [check of a savepoint](bug-damaged-table-in-savepoint.md) read 32 MiB ahead, and nothing limited the sum of all jobs' checks.

**Fix.** Each read of a table takes its bytes from one `ReadBudget` of the process: a quarter of the heap, at most 128 MiB.

- The check that holds the fewest bytes is served first. Beyond its first read, a check holds no more than it leaves free, so others pass a stuck one.
- While a check waits only for other checks, the checkpoint's timeout stands still.

A hedged S3 read can hold its bytes twice, so the peak is half of the heap. Roots and listings are outside the budget. They take memory for each table, as in the collector, and not for its content.

**The same mistake**, found by reading: each `GET` of a jar, which a command sends when it keeps the job's jar, held up to a fifth of the heap. A coordinator now sends or receives one jar at a time, so a slow transfer delays the others.

**Considered.** With a plain semaphore, one check whose reads hang can hold all bytes.

**Cost.** Simultaneous checks share the bytes, so each takes longer on a slow store, and so can the pause of a stop or upgrade. In a heap below 256 MiB, a single check reads less than 32 MiB ahead.

**Tests.** `ReadBudgetTest` and `JarDownloadTest`. The finder's script passes, also with 16 jobs. Its proxy saw peaks of 34 MB and 46 MB in flight (one run each).
