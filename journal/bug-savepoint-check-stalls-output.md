# The check of a savepoint stopped all output

**Found by** the independent test of the stores.

**How it showed.** With 400 tasks and 30 ms for each S3 request, a savepoint stopped the output for 15 to 20 s.

**Cause.** [The check](bug-K7-savepoint-after-store-loss.md) read the roots in sequence while the checkpoint was pending.

**Fix.** It reads 32 at a time, as a restore does. The collector still reads a savepoint's roots in sequence, in the background.

**Cost.** Up to 31 more threads on the leader during a check.

**Test.** `ConcurrentAuditTest`.
