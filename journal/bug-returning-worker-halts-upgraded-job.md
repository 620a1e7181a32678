# A worker that is absent during an upgrade halts the job at its return

**Found by** the independent test of stores and operations. `6e56040` passes, because it has no [limit on parameter tables](bug-large-parameter-file-fills-heap.md).

**Symptom.** With workers of 512 MiB and 128 MiB, the smaller is down while an upgrade adds a parameter table of 200,000 rows. It returns and gets a task, and the job halts at the limit of its heap.

**Cause.** Only `Upgrade` reads the failed load in a heartbeat. `PlacementPolicy.selectWorkers` counts it as done.

**Open.** No fix was tried. `selectWorkers` could omit the workers with a failed load if the job can run on the others. That alone would postpone the halt to the next change of leader,
because a cold start places tasks without waiting for loads.

**Test.** The expected failure `stores/returning-worker-halts-upgraded-job`.

**Later fixed** by [declared heap](declared-heap.md), whose tests replace this one.
