# Adding a worker stopped a running job

**Found by** the independent test of the heap plan.

**How it showed.** Workers of 384 and 128 MiB ran jobs of parallelism 390 and 90, the second with `--min-workers 2`. When a worker of 128 MiB joined, the second job waited for heap indefinitely.

**Cause.** The plan spread the first job over all three workers, which filled both small ones.

**Fix.** If a job gets no shares, `HeapPlanner` plans again without each single worker, and uses such a plan only if it adds a job and loses none. It still misses a placement that requires the omission of two workers.

**Cost.** While a job waits, each plan takes one more pass for each worker. The time was not measured.

**Test.** `system-tests/known-issues/stores/added-worker-displaces-running-job/verify`.
