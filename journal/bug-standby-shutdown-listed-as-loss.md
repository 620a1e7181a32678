# A standby that exited on SIGTERM was listed as lost

**Found by** the independent test of Kafka input, in 5 of 14 shutdowns.

**Cause.** The standby stays up for one tick after it has announced its exit. The leader closed the connection, and the standby connected again within that tick, so its exit was a loss.

**Fix.** A standby that has announced its exit connects to no leader.

**Cost.** None.

**Test.** `StatusTest.listsNoLossAfterShutdownsOfStandby`.
