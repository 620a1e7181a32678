# With empty caches, late readings delay alignment

**Found by** the [independent check](independent-check.md).

**How it showed.** On a saturated store, the first checkpoint after a restore [aligned in 22 to 36 s](alignment.md).

**Cause.** The records ahead of a barrier are bounded, by the credits and by 2,048 deferred records for each operator. Their time is not, because each may need a remote read.

**Open.** It was not run again, and no fix was tried. Smaller limits would shorten the wait, but a bound needs checkpoints that save the waiting records.

**Test.** None.
