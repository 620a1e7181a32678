# A drain hands the drained worker to a job that waited for heap

**Found by** the independent test of the fix named below.

**Promise.** O11: a drained worker has no tasks. `54d43110` widened the exception in docs/operations.md to the heap, so the new text allows this.

**Trigger.** One job runs on two workers, and another waits for heap. The larger worker is drained.

**Effect.** `weir drain` exits with 0. Within 3 s, the drained worker has 1,800 tasks of the job that never ran.

**Cause.** `PlacementPolicy.planMove` (line 178) ignores a job that lacks heap, and `listUsable` (line 153) then offers it the heap that the drain has freed.

**6e56040** has no heap limit, so the trigger does not exist there.

**Open. Untried:** Offer a drained worker's heap only to jobs with priority.

**Test.** The expected failure `stores/waiting-job-takes-drained-worker`.
