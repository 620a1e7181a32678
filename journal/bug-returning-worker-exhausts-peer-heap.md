# A worker's return exhausts its peer's heap

**Found by** the independent test of the heap plan.

**How it shows.** Two workers of 128 MiB run jobs of parallelism 1,300 and 1,000. When one is killed and returns, the other sometimes ends with `OutOfMemoryError`.

**Cause.** The leader releases the heap when it sends `Cancel`, and the worker restores the next attempt at once. One task that still releases its resources retains the whole cancelled attempt through `TaskEnvironment.listener`. A heap dump had 1,000 cancelled and 1,150 new source tasks.

**Fixes that were considered; none was implemented.** A restore that waits for cancelled tasks would be delayed by one that is blocked in a user's function. Dropping the attempt's references to its tasks at the cancellation avoids that wait, and has not been tried.

**Test.** `system-tests/known-issues/stores/returning-worker-exhausts-peer-heap` is expected to fail.

**Later fixed** by [declared heap](declared-heap.md), whose tests replace this one.
