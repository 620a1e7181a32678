# A later job's heap keeps a job on a worker without S3

**Found by** the independent test of the division of heap.

**How it showed.** On two workers of 128 MiB, one lost its route to S3 and was not excluded. 6e56040 moves the first job.

**Cause.** `PlacementPolicy.canRunOn` also subtracts the reservations of later jobs.

**Open.** Untried: asking whether the job has shares in the plan for the remaining workers.

**Test.** The expected failure `stores/later-job-prevents-worker-exclusion`.

**Later fixed** by [declared heap](declared-heap.md), whose tests replace this one.
