# A stop or upgrade paused the output for a read of all state

**Found by** the independent test of the stores, as a regression of [the verification of savepoints](bug-damaged-table-in-savepoint.md).

**How it showed.** A job rewrote 80 MB of state faster than the leader read it, at 8 MiB/s. `weir upgrade` paused the output, and the status said only that no recent checkpoint was published.
In the simulator, a stop whose check took more than 10 minutes restarted the job.

**Cause.** Compactions replace the tables of the earlier passes, so `SaveCheck` reads nearly all state while it holds the one checkpoint in flight. The checkpoint timeout counted only the workers' progress.

**Fix.** Each successful read of `SaveCheck` counts as progress (`ReadCountingObjectStore`), so the timeout runs from the last one. The status names the wait.

**Open.** The pause remains: 23.3 s in that case (one run). It has no bound but the time to read the state.

**Considered.** A bound on the read, a check after the switch, or undoing the verification would each confirm a savepoint that may be damaged, which is worse than the pause.
The workers now [verify the tables](savepoint-verification.md) in parallel, and the test still fails: its job writes faster than its worker reads, so the unverified bytes cannot shrink while it runs.
Slowing the intake until the passes converge would turn the pause into lag. An earlier, verified checkpoint as the savepoint would lack published rows. Neither was built.
Postponing compactions during the passes would not shorten the pause, because the snapshots of such a job alone write faster than the leader reads.

**Tests.** `SavedStateTest.stopContinuesBeyondTheCheckpointTimeoutWhileItsReadsComplete`. The expected failure `stores/upgrade-blocks-output-for-state-read` shows the pause.
