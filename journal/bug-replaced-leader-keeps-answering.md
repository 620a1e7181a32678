# A replaced leader that kept one worker answered as the leader

**Found by** the independent check of the history.

**How it showed.** The leader and one worker were cut off while no standby ran, and another coordinator then started and took over. 40 s later, both answered `/health/leader` with 200,
`weir status` alternated between them, and `--wait` did not return.

**Cause.** [The earlier rule](bug-zookeeper-outage-hides-leader.md) needed a lost standby, or the loss of the last worker. No such rule can be complete: to this leader, the cut looks like an outage of ZooKeeper for all.

**Fix.** Only ZooKeeper confirms a leader. After 3 s without that, the leader is unconfirmed, and `/health/leader`, `/api/v1/leader` and `weir_leader` deny that it leads. Its status carries that mark and its term.
The client uses it only if no confirmed leader answers and no higher term is known, and searches again every 3 s. During an outage for all, `weir status` therefore still says why the job waits.

**Cost.** During a ZooKeeper outage, a load balancer finds no leader, and a command waits up to 3 s for a silent coordinator. A polling client probes all coordinators every 3 s.
A client that reaches only the old leader still gets its status, marked as unconfirmed.

**Tests.** `LeaderChangeTest.replacedLeaderThatKeepsWorkerAndKnewNoStandbyIsUnconfirmed` and `UnconfirmedLeaderTest`.
