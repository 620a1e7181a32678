# After a takeover, a backward clock step hid a waiting job's lag

**Found by** the independent test of [the fix for clock steps](bug-clock-step-hides-backlog.md).

**How it showed.** The lag was 0 instead of 15 s for a source without end offsets.

**Cause.** Without end offsets, the alignment with the workers' clocks never ended, and applied the step to earlier checkpoints too.

**Fix.** A step ends the alignment.

**Cost.** None.

**Test.** `LagTrackerTest.continuesLagOfWaitingJobThroughClockStepsOfANewLeader`.
