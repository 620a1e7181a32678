# Under `weir run`, a halted job could not get new parameters

**Found by** the independent test of Kafka input.

**Symptom.** The remedy for a table's halt changed a parameter. It was refused with the advice `weir stop`, which needs a running process.

**Cause.** New parameters need a stopped job, and `weir run` could not stop a halted one.

**Fix.** `weir run --upgrade` stops a halted job first, as `weir stop` does on a cluster, and deletes that savepoint once the new version is accepted. With unpublished output, the parameters still cannot change.

**Cost.** None.

**Tests.** `JobEnvironmentTest.upgradesParametersOfAHaltedRun`.
