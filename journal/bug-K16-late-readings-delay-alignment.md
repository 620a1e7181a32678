# With empty caches, late readings delay alignment

**Found by** the [independent check](independent-check.md).

**How it showed.** On a saturated store, the first checkpoint after a restore [aligned in 22 to 36 s](alignment.md).

**Cause.** The records ahead of a barrier are bounded, by the credits and by 2,048 deferred records for each operator. Their time is not, because each may need a remote read.

**Open.** No fix was implemented. Smaller limits would only shorten the wait. A bound needs checkpoints that save the waiting records,
and then the rows of a checkpoint would no longer follow from the offsets in its commit record.

**Test.** The known issue `stores/late-readings-delay-alignment`, where the store serves 50 range reads a second. A disk cache of 1 KiB stands for the empty disk.
