# A submission takes the heap of an earlier job

**Found by** the independent test of the division of heap.

**How it showed.** On workers of 384, 128 and 128 MiB, a third job ran, and the second waited.

**Cause.** `HeapPlanner.selectPlan` accepts no plan that loses a job, even the latest one.

**Open.** Untried: comparing plans in the order of submissions.

**Test.** The expected failure `stores/submission-displaces-earlier-job`.

**Later fixed** by [declared heap](declared-heap.md), whose tests replace this one.
