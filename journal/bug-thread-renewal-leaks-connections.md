# The end of one job discarded the thread-local connections of other jobs

**Found by** the independent test of the output; a regression of [the replacement of threads](bug-thread-local-keeps-each-job-loader.md).

**How it showed.** A job kept a JDBC connection in a `ThreadLocal`. Each short job on its worker added 16 open connections, until a garbage collection closed them.

**Cause.** The worker replaced its threads whenever it discarded the classes of a jar.

**Fix.** It does so only if a class of that jar has resolved `ThreadLocal` or `InheritableThreadLocal` (`JarClassLoader`).

**Cost.** A value that a job stores only through a thread-local variable of the JDK or the engine keeps its class loader until the next replacement.

**Still open.** A jar that uses `ThreadLocal`, also in a library, still causes the replacement; see the expected failure `files/thread-renewal-discards-values`.
A test of the loader's reachability would need a full garbage collection, which pauses all jobs. Without any replacement, each upgrade of such a job leaks its classes for the worker's lifetime.

Deferring the replacement while another job uses `ThreadLocal` was rejected: it keeps the static fields of each ended job on the heap, or only makes the loss rarer if it has a limit.

**Test.** `JarJobLoaderTest.renewsThreadsOnlyForScopeThatUsesThreadLocals`.
