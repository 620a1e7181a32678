# The lag kept a clock step that had been corrected

**Found by** the independent test of [the fix for clock steps](bug-clock-step-hides-backlog.md), which caused it.

**How it showed.** The leader's clock was set an hour ahead, and corrected 2 s later. A waiting job's lag stayed at 3,616 s instead of 16 s.

**Cause.** The forward step counted as lag, and its correction was added to the skew.

**Fix.** A step is measured from the clock at the last checkpoint.

**Cost.** None.

**Test.** `LagTrackerTest.continuesLagOfWaitingJobThroughClockStepsOfANewLeader`.
