# Probes of a slow PostgreSQL write compete for one connection, and the healthy writer is excluded

**Found by** the independent test of the fix named below.

**Promise.** C12, and the PostgreSQL page: if a statement is slow, "the job waits for as long as pg_stat_activity, on a second connection, shows that the server works on it". Regression of b8e70d00.

**Trigger.** Two workers, a role with `CONNECTION LIMIT 2`, and a write of over 22 s. No fault.

**Effect.** With equal round trips of 80 ms, a write of 60 s was rolled back twice ("cannot reach a store, input or output"), and finished after 136 s in epoch 3, with 18 refused connections.
6e56040: 63 s, epoch 1, none refused. It also occurred at 2 ms; one run without a proxy had 10 refusals but no exclusion.
The script gives the idle worker half of the round trip, so that it wins each race.

**Cause.** `WorkerSupervisor.java:163` makes the writer a suspect after 10 s. `PeerComparison.startRound` probes suspect and control at the same instant, and each `PostgresSink.checkReachable` opens a connection.
The writer already holds one, so one probe gets SQLSTATE 53300. Three lost races exclude the writer. The probes can also take the connection that `Database.findStall` needs (not observed).

**Open. Untried:** Count SQLSTATE 53300 as a pass of the probe, since the server has answered, or retry it with jitter within the round.

The script needs Debian's PostgreSQL and root; `system-tests/known-issues/run` does not install `postgresql` yet.

**Test.** The expected failure `stores/probes-exceed-postgres-connection-limit`.
