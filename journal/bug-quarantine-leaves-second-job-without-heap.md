# A quarantine stopped the later of two jobs

**Found by** the independent test of the heap plan.

**How it showed.** Two jobs needed the heap of both workers. After a short link fault, the second waited although the quarantined worker was healthy.

**Cause.** The first job fitted on the preferred worker and was planned only there, so equal shares of the second no longer fitted.

**Fix.** If a job gets no shares, `HeapPlanner` offers the quarantined and impaired workers to all jobs, and uses that plan only if it adds a job and loses none.

**Cost.** The earlier jobs may then have tasks on such a worker too.

**Test.** `TaskHeapTest.usesQuarantinedWorkerForLaterJob`.
