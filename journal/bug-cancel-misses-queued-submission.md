# A submission that waited for memory started a cancelled job

**Found by** the independent test of [the memory budgets](bug-concurrent-upgrades-fill-leader-heap.md), which introduced it.

**How it showed.** A submission waited behind another job's jar download. The operator interrupted it and ran `weir cancel`, which succeeded. 12 s later the job ran and published.

**Cause.** A stop or cancel withdrew only the submissions that had reached the leader's event loop. The budgets are a queue before that.

**Fix.** `QueuedRequests` records each cancel and each successful stop in all requests that have arrived and not reached the leader. A submission or upgrade of that job then gets 409, unless the job has already accepted its `request_id`.

**Cost.** Such a request keeps its memory until a stop in progress ends. The job's name is in the unread body, so the cancel of a job that does not exist yet withdraws the submission, but answers 404.

**Test.** `LargeRequestTest.withdrawsQueuedSubmission`.
