# Two "not found" answers around a registry outage halted a job

**Found by** the independent test of the connector fixes. No release had it.

**How it showed.** The registry answered 404 for 1 s, 503 for 15 s and 404 for 1 s. The halt said that it lacked an id that it had.

**Cause.** The [time of absence](bug-transient-404-halts-union.md) counted from the first 404.

**Fix.** Any other failure restarts it.

**Cost.** None.

**Test.** `FramingTest.countsAbsenceFromTheLastOtherFailure`.
