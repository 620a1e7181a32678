# A cancelled job kept all task threads of a worker

**Found by** the independent test of the stores, as `stores/cancelled-job-keeps-task-threads`.

**How it showed.** A job's function blocked both task threads of a worker. After `weir cancel`, the next job there published nothing.

**Cause.** A cancel only set a flag, which a task reads between its steps.

**Fix.** If the step of a cancelled task has not ended after 2 s, a new thread takes its position in `StickyThreadPool`, and the old one is interrupted. That also covers the tasks of a restart.
The delay spares the thread-local values of other jobs at an ordinary cancel. The interrupt is sent under the pool's lock, so it cannot reach another task's step.

**Cost.** A call that ignores the interrupt keeps one thread and its task's memory until it returns.

**Test.** `TaskThreadTest.replacesAndInterruptsThreadThatCancelledTaskBlocks`.
