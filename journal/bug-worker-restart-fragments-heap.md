# After a worker's restart, one of three jobs never resumed

**Found by** the second independent test of placement by heap.

**How it showed.** Three jobs filled two workers of 128 MiB. After one worker restarted, the third job waited for heap indefinitely.

**Cause.** Each of two jobs had recovered on one worker alone. Placement treated the other jobs' tasks as fixed, so neither could spread again. Who had heap depended on the order of the recoveries.

**Fix.** `HeapPlanner` computes one plan from the active jobs and the workers, without regard to the attempts. In the order of their latest submission or resume, each job gets its shares from what the earlier ones leave, or nothing. An attempt may exceed its shares until that blocks another job. It then restarts at a checkpoint, or without one if it is still restoring or 30 s pass. Drains, upgrades and rescales are checked against the same plan.

**Attempts that failed.** Reservations for the length of an attempt, and then [a priority for jobs that had run](bug-waiting-job-takes-heap-at-recovery.md), which gave those jobs no order.

**Cost.** No stored value gave a fixed order, so version 3 of the job record has a `submissionNumber`. Jobs of earlier releases come first, by name. A job may run while an earlier one lacks a worker, or before a new leader has read the earlier one's manifest, and then wait again. The plan is greedy: with unequal heaps, it can miss a placement that holds all jobs.

**Test.** `TaskHeapTest.runsAllJobsAgainAfterWorkerRestart`, in the simulator. The finder's script passed on real processes.
