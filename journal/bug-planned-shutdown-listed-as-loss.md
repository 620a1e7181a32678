# Planned shutdowns were listed as losses

**Found by** the independent test of the dashboard.

**How it showed.** SIGTERM and `weir cluster stop` left lost processes in the history.

**Cause.** Coordinators announced no shutdown, and an idle worker could leave between two ticks.

**Fix.** Standbys announce it too, and a leader removes itself from the stored members. Without a standby it removes all members.

**Cost.** An exit takes 250 ms longer, or 3 s without ZooKeeper. A process that dies after the last coordinator has shut down is not listed.

**Test.** `StatusTest.listsNoLossAfterHandover`, `listsNoLossAfterShutdownOfAllProcesses`.
