# A caught exception of an aggregating state skipped the record

Found by the independent test of the core.

**How it showed.** A function caught the overflow of `addRecord`. The job finished with 400 of 800 rows.

**Cause.** The aggregate function ran between two state calls, outside the task's `FailureLatch`. It may have changed the stored accumulator in part.

**Fix.** Its exceptions are recorded like those of other state calls.

**Cost.** One more check for each call; not measured.

**Test.** `CaughtFailureTest.haltsAtCaughtFailureOfAggregate`.
