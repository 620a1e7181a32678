# A restore or a preparation could hang without end

**Found by** the developers, when large replies of the snapshot store were dropped for one worker.

**How it showed.** The job stayed `restoring`, and its status named no worker.

**Cause.** Only checkpoints had a timeout.

**Fix.** The status names the worker for which a restore or a preparation waits. If no worker has read a byte of state or restored a task for 10 minutes, the job restarts,
and the workers that have not restored get no tasks for five minutes, unless that is all of them. Reads of local copies report no progress, so the timeout doubles until a restore succeeds.

A preparation reports no progress, and may copy a large savepoint, so it is never aborted. [Another worker gets the request too](bug-preparation-on-cut-off-worker.md).

**Cost.** A slow preparation may run on several workers. A worker whose fault lasts gets tasks again after its quarantine, and then costs another timeout.

**Test.** `JobProgressTest.namesAndReplacesWorkerWhoseRestoreHangs` and `passesHangingPreparationToAnotherWorker`.
