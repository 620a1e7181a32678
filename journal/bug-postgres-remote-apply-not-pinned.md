# A reload of `synchronous_commit` let Weir publish without the standby

Found by the independent test of suspected losses.

**How it showed.** The server had `remote_apply`, and was reloaded with `local`. Eight checkpoints counted as published while the standby was down, and a failover lost them.

**Cause.** The sink set no session value if the server's was `remote_apply`, so the session followed the reload.

**Fix.** The session value is always set.

**Cost.** None.

**Test.** `PostgresTableChangeTest.keepsSynchronousCommitThroughReload`.
