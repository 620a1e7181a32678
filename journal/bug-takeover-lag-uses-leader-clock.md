# The lag of a waiting job followed the new leader's clock

**Found by** the independent test of the operator's tools.

**How it showed.** The leader and one of two required workers died. The standby's clock was an hour behind, and the lag stayed 0 while the job waited.

**Cause.** A new leader learned the workers' clocks only from a running attempt.

**Fix.** Each heartbeat carries the worker's monotonic clock.

**Cost.** The protocol version changes.

**Test.** `StatusTest.continuesLagOfWaitingJobUnderANewLeader`.
