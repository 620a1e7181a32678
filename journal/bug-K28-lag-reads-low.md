# The lag read up to 10 s low

**Found by** the independent check of the promises.

**How it showed.** The status was below an outside meter.

**Cause.** A drained partition's end counted as current until its fetch timed out, and the leader kept those false observations. The first record after a gap in the observations could be dated to the gap's end.

**Fix.** An end is current for at most 6 s, an earlier time for the same end replaces later ones, and the first record after an observation counts from it.

**Cost.** None. An idle fetch takes 4 s, so a dead connection can still go unnoticed for 6 s. Two samplers can also [see one publication at different times](true-lag.md).

**Test.** `StatusTest.countsLagFromLastObservedEnd`.
