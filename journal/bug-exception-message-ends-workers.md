# An exception whose `getMessage` throws ended task threads or workers

Found by the independent test of the core.

**How it showed.** All jobs on the workers stopped, or the workers exited with code 70.

**Cause.** The report of a failure printed the exception, inside the handler.

**Fix.** `Failure.ensurePrintable` replaces such an exception by one that names its class.

**Cost.** The stack trace is lost for such an exception.

**Test.** `FaultyJobCodeTest.haltsAtExceptionWhoseMessageThrows`.
