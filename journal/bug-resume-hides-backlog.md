# A resumed job briefly hid its backlog

**Found by** the independent test of the dashboard.

**How it showed.** With a backlog of 30 s, the lag was 0.3 s.

**Cause.** The first publication preceded the first heartbeat with end offsets.

**Fix.** A worker reports them before its restore completes, and [an unknown end counts](bug-lag-stays-low-without-input.md).

**Cost.** One heartbeat for each worker and restore.

**Test.** `StatusTest.keepsLagOfResumedJobUntilEndIsKnown`.
