# A refused rescale had changed the parallelism

**Found by** the independent test of the operator's tools.

**How it showed.** A rescale that a cancel overtook got 409, and the job kept the new parallelism.

**Cause.** The settings are written first, and the end of the job failed the request that waited for the restart.

**Fix.** A rescale whose settings are durable succeeds, however the job ends. A stop that a cancel overtakes after its save is still refused, although its savepoint remains.

**Cost.** None.

**Test.** `LeaderChangeTest.confirmsRescaleThatCancelOvertakes`.
