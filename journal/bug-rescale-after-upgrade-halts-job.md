# A rescale halts a job that a small worker cannot load

**Found by** the independent test of the division of heap.

**How it showed.** After an upgrade to a larger parameter table, a rescale gave tasks to a worker of 128 MiB. 6e56040 continues.

**Cause.** `PlacementPolicy.selectWorkers` ignores failed loads, as in [another bug](bug-returning-worker-halts-upgraded-job.md).

**Open.** Untried: omitting such workers if the job can run on the others.

**Test.** The expected failure `stores/rescale-after-upgrade-halts-job`.

**Later fixed** by [declared heap](declared-heap.md), whose tests replace this one.
