# A worker that would get no task refused an upgrade

**Found by** the independent test of stores and operations, as a regression of [the check of loads](bug-upgrade-ignores-failed-load.md).

**Symptom.** A job of parallelism 2048 ran on a worker of 1 GiB. Its upgrade was refused, because a worker of 128 MiB, too small for a share of the tasks, could not load it.

**Cause.** `Upgrade.taskBytes` was never assigned, so every worker seemed to have enough heap.

**Fix.** It is the estimate of the worker that has checked the upgrade.

**Cost.** An upgrade that needs the heap of a quarantined or impaired worker waits for its load too, while the old version runs.

**Test.** `system-tests/known-issues/stores/unused-worker-refuses-upgrade/verify`.
