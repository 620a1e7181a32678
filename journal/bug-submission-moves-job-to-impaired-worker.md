# A submission moves a job back to an excluded worker

**Found by** the independent test of the division of heap.

**How it showed.** A publishing job restarted with half of its tasks on a worker without S3. 6e56040 keeps it where it is.

**Cause.** If a job gets no heap, `HeapPlanner` tries a plan that gives every job shares on impaired workers.

**Open.** Untried: offering an impaired worker only to the job that needs it.

**Test.** The expected failure `stores/submission-moves-job-to-impaired-worker`.

**Later fixed** by [declared heap](declared-heap.md), whose tests replace this one.
