# After a restart, a partition without a leader stopped the replay of all others

**Found by** an independent test of broker faults.

**How it showed.** The reachable partition stopped 15 s of event time after its restored position, although `--max-drift` allows 10 minutes (`brokers/offline-partition-stops-replay`).

**Cause.** A replay keeps partitions close to the slowest, to give that one the capacity. An unreachable partition set that pace, and never advanced.

**Fix.** When the pace has not moved for 10 s, only `--max-drift` applies. That also covers a partition that waits for a schema, and needs no report of the cause from another task.

**Cost.** None.

**Test.** `StaleFactTest.replaysOtherPartitionsWhileOneIsUnreachable`.
