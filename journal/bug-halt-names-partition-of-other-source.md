# A halt at a record of the second source named one of the first

**Found by** the independent test of the core.

**How it showed.** A function threw at `refunds/0`, and the message said `partition=0`.

**Cause.** A record's position has no source.

**Fix.** The message has the partition's name in each source that feeds the failed task.

**Cost.** After a shuffle of several sources it names all of them, as in `0 or refunds/0`, because batches do not carry the source.

**Test.** `SecondSourceTest.namesTheSourcesThatMayHaveTheFailingRecord`.
