# A long allowed delay paused another live source

**Found by** the independent test of recent fixes.

**How it showed.** Two live topics with equal event times fed one join. Their allowed delays were 0 and 60 minutes. The first had a lag of 36.8 s after 38 s.

**Cause.** The drift limit compared watermarks, which include each source's allowed delay. `abc5fbf0` extended that comparison beyond the first shuffle.

**Fix.** A partition is paused only if its clock also leads by more than the limit.

**An attempt that failed.** Comparing only clocks [paused a source at one early record](bug-early-record-pauses-source.md) and [slowed some replays](bug-raised-delay-serializes-replay.md).

**Rejected.** Adding that difference to the maximum drift would also loosen the limit within one source.

**Cost.** A progress message carries both values.

**Test.** `PartitionCursorTest.driftExcludesTheAllowedDelay`.
