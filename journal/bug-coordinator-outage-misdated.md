# The history omitted an outage of all coordinators

**Found by** the independent test of the dashboard.

**How it showed.** 45 s appeared as a recovery of 338 ms.

**Cause.** The recovery began with the new term.

**Fix.** It begins with the last renewal of the leader record. A coordinator that started later takes that time from ZooKeeper.

**Cost.** In that case, the duration includes the skew of ZooKeeper's clock.

**Test.** `StatusTest.datesRecoveryFromLossOfAllCoordinators`.
