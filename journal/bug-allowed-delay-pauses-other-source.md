# A long allowed delay paused another live source

**Found by** the independent test of recent fixes.

**How it showed.** Two live topics with equal event times fed one join. Their allowed delays were 0 and 60 minutes. The first had a lag of 36.8 s after 38 s.

**Cause.** The drift limit compared watermarks, which include each source's allowed delay. `abc5fbf0` extended that comparison beyond the first shuffle.

**Fix.** The pace is a clock. A replay's limit derives a partition's restored lead from watermarks, so it adds the difference of the allowed delays.

**Rejected.** Adding that difference to the maximum drift would also loosen the limit within one source.

**Cost.** A source whose clocks lead by more than the maximum drift now waits for a backlog even if its longer allowed delay hides the lead.

**Test.** `PartitionCursorTest.driftExcludesTheAllowedDelay`. The addition to a replay's limit has no test of its own.
