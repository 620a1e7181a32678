# A change stream of a bounded job was never read again

**Found by** an independent test of operators.

**How it showed.** After `--bounded` was removed, the job ignored all changes of one input (`operators/bounded-change-stream-stays-finished`).

**Cause.** Its partitions were saved as finished.

**Fix.** The planner reopens them, and lowers the watermark of the stream's functions, which have no timers. Doing that in the task, as for tables, would leave a function ahead of its source, which the next resume refuses.

**Cost.** The watermark of commit records falls back.

**Test.** `ContinuedStateTest.continuesChangeStreamThatIsNoLongerBounded`.
