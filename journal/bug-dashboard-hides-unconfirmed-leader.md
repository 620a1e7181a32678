# The dashboard showed an unconfirmed status as current

**Found by** the developers, by reading.

**How it showed.** While ZooKeeper was paused, the dashboard lacked the warning of `weir status` that the leader is unconfirmed.

**Cause.** The page ignored the field `unconfirmed` of the status.

**Fix.** Its notice has the same sentence as `weir status`, until the term is confirmed.

**Cost.** None.

**Test.** `DashboardServersTest.warnsOverHttpsWhileZooKeeperIsPaused`, with Chromium and ZooKeeper.
