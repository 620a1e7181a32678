# A function's checked `IOException` restarted its job without end

**Found by** the independent test of the core.

**How it showed.** A function threw an `IOException` at one record, as Kotlin or Scala code can. The job never halted, and its status blamed the input.

**Cause.** A task took every `IOException` for an outage of its reader. Only a `RuntimeException` was attributed to its operator.

**Fix.** Operators attribute every exception. An `IOException` counts as the reader's only in a source task, and only if it did not come out of the reader's consumer. Any other halts the job at its twelfth occurrence, like an `UncheckedIOException`.
One that a mapper throws inside a reader still counts as the reader's. A function's factory has [its own entry](bug-factory-io-exception-never-halts.md). It costs nothing.

**Test.** `CaughtFailureTest.haltsAtCheckedIoExceptionOfFunction`.
