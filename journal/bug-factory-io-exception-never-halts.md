# An I/O failure of a function's factory restarted its job without end

**Found by** the developers, from reading.

**How it showed.** A factory threw an `UncheckedIOException` in each restore. After five simulated minutes the status was still "The job restarts. Cannot restore sum: No rate file", which points to the state and not to the job's code.

**Cause.** Every I/O failure of a restore counted as an outage of the snapshot store.

**Fix.** An exception of a factory is attributed to its function, and the message names the factory. An I/O failure halts the job at its twelfth occurrence, like that of any other call of the function.

**Cost.** A job whose factory calls a server halts in a long outage of that server, and needs a resume.

**Test.** `JobVersionTest.haltsIfAFactoryKeepsThrowingAnIoExceptionInRecoveries`.
