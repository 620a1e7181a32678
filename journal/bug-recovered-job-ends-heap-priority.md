# After a worker's restart, a waiting job still displaces one of two running jobs

**Found by** the independent test of the fix named below.

**Promise.** C3, C17, and docs/deployment.md: "A job that recovers keeps its share of the heap against new and waiting jobs."

**Trigger.** `ledger` and `small` run on two workers of 128 MiB, and `waiting` waits for heap. One worker is killed and restarted. `ledger` needs both workers: here by `--min-workers 2`; LedgerJob at parallelism 1,600 without that flag showed it too.

**Effect.** `waiting`, which never ran, starts, and `ledger` waits until an operator acts.

**Cause.** `small` recovers on worker 1 alone. When worker 2 returns, no worker is missing, but `small` has not moved back yet. So `PlacementPolicy.recordHeapShortage` (line 263) ends the priority of `ledger` at once, and `waiting` takes worker 2.

**6e56040** has no heap limit; it was not run.

**Open. Untried:** End a priority only if the job's own need has grown, or if it would not fit beside the other jobs' shares spread over all workers.

**Test.** The expected failure `stores/recovered-job-ends-heap-priority`.
