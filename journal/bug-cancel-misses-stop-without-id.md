# A cancel did not withdraw a stop without a request id

**Found by** the independent test of the fixes for stops during a cancel.

**How it showed.** After a confirmed cancel, an earlier HTTP stop changed the state from `cancelled` to `stopped`.

**Cause.** `Leader.cancelJob` withdrew stops only by their id.

**Fix.** A cancel that ends the job marks each pending `StopRequest`, as it marks submissions. The recorded id serves only repetitions.

**Cost.** None.

**Test.** `RequestIdTest.refusesStopWithdrawnDuringStateRead`, in the simulator. The finder's script passed on real processes.
