# VACUUM FULL deadlocked with a sink that has several writers

**Found by** an independent test of connectors.

**How it showed.** A plain `VACUUM FULL` took 21 to 41 s, without output or logins (`vacuum-full-deadlocks-with-writers`).

**Cause.** The main transaction held locks on `weir_progress` and on the catalogs that it had queried, and waited for writers that were queued behind the command.

**Fix.** With writers, it runs its checks in a savepoint and rolls that back, which releases those locks. It records the commit after the writers have ended.

**Cost.** Three more round trips for each checkpoint with writers.

**Test.** `PostgresLayoutsTest.holdsNoLockThatWritersNeedWhileItWaitsForThem`.
