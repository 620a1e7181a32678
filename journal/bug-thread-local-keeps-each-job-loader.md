# A static ThreadLocal kept each class loader of a job

**Found by** the independent test of upgrades; a regression of [the class loader for each job](bug-jobs-share-static-fields.md).

**Symptom.** With a static `ThreadLocal` in a function, a worker kept one more copy of the job's classes after each upgrade or resume.

**Cause.** The value references its class loader, and so the `ThreadLocal` that is its weak key. Only the end of the thread frees it, and the worker's threads never ended.

**Fix.** When the scope of a jar that [uses `ThreadLocal`](bug-thread-renewal-leaks-connections.md) [is closed](bug-jdbc-driver-lost-after-resume.md), the worker replaces its task, blocking and control threads, each after its current action.
New threads inherit no thread-local values.

**Considered.** Clearing the values by reflection needs access to JDK internals. Threads for each job would change how jobs share the cores.

**Not covered.** A cancelled task that sets a value after the replacement keeps its loader until the next one.

**Cost.** One thread start for each core when a worker discards a job's classes. The other jobs then initialize their thread-local values again.

**Tests.** `JobEnvironmentTest.findsTheJarsJdbcDriverAfterEachResumeAndReleasesEarlierClasses` and `ThreadRenewalTest`.
