# A cancel does not withdraw a stop without a request id

**Found by** the independent test of the fixes for stops during a cancel.

**How it showed.** After a confirmed cancel, an earlier HTTP stop changed the state from `cancelled` to `stopped`.

**Cause.** `Leader.cancelJob` withdraws stops only by their id.

**Open.** No fix was tried. `StopRequest` should carry its own withdrawal.

**Test.** `stores/cancel-misses-stop-without-id` in `system-tests/known-issues`.
