# A cancelled job kept all task threads of a worker

**Found by** the independent test of the stores, as `stores/cancelled-job-keeps-task-threads`.

**How it showed.** A job's function blocked both task threads of a worker. After `weir cancel`, the next job there published nothing.

**Cause.** A cancel only set a flag, which a task reads between its steps.

**Fix.** If the step of a cancelled task has not ended after 2 s, a new thread takes its position in `StickyThreadPool`. That also covers the tasks of a restart.
The delay spares the thread-local values of other jobs at an ordinary cancel.

**A regression.** The first version also interrupted the old thread. Its independent test killed a worker while a static initializer ran for 8 s (`interrupted-initializer-halts-job`).
The interrupt made the class unusable for the next attempt, and the job halted. An interrupt also closes a channel that the attempts share. It is no longer sent.

**Cost.** A blocked call keeps one thread and its task's memory until it returns. A call that never returns therefore costs one more thread at each restart, which a checkpoint without progress causes every 10 minutes.

**Test.** `TaskThreadTest.replacesThreadOfCancelledTaskWithoutInterrupt`, and the case as a regular test, which also covers the call in `Task.cancel`. It waits 60 s instead of 15 s; the function blocks for an hour.
