# A job's message named another job's record

**Found by** the independent test of the dashboard.

**How it showed.** With ZooKeeper frozen, two jobs named one record.

**Cause.** All jobs shared one `Retrier`, which keeps its latest failure.

**Fix.** Each job has its own.

**Cost.** None.

**Test.** `DashboardServersTest.warnsOverHttpsWhileZooKeeperIsPaused`.
