# After a worker's restart, one of three jobs never resumes

**Found by** the independent test of the fix named below.

**Promise.** C3: output resumes without an operator.

**Trigger.** Three jobs run on two workers of 128 MiB, and use most of the admitted heap. The third has `--min-workers 2`. One worker is killed, and restarted 3 s later.

**Effect.** `job-3` still waits for heap 45 s later, on the workers on which all three ran.

**Cause.** `job-1` recovers on worker 1 alone, and `job-2` starts on worker 2 alone. Neither can spread while the other holds its whole size on one worker, because `PlacementPolicy.findReasonToMove` and `filterByHeap` treat other jobs' reservations as fixed. No state changes afterwards.

**6e56040** is worse: both workers end with `OutOfMemoryError`.

**Open. Untried:** If a job that ran lacks heap, and all jobs would fit when spread evenly, restart the concentrated jobs together.

**Test.** The expected failure `stores/worker-restart-fragments-heap`.
