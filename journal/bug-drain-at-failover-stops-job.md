# A drain just after a failover stops a job

**Found by** the independent test of the heap plan.

**How it shows.** A job needs three workers of 128 MiB. A drain that reaches a new leader before it has read the manifest succeeds, and the job waits for heap. A few seconds later, the same drain is refused.

**Cause.** `PlacementPolicy` gives a job without a manifest the size 0, so the drain displaces nothing in the plan.

**Fixes that were considered; none was implemented.** Delaying a drain until all manifests are read would also delay it where the heap is ample. Storing the tasks' size changes the format of the job record.

**Test.** `system-tests/known-issues/stores/drain-at-failover-stops-job` is expected to fail.

**Later fixed** by [declared heap](declared-heap.md), whose tests replace this one.
