# Two short times of "not found" without a look-up in between halted a job

**Found by** the independent test of the connector fixes. No release had it.

**How it showed.** The registry answered 404 for 1 s twice, 17 s apart. The halt said that it lacked an id that it had.

**Cause.** The [time of absence](bug-two-404-responses-halt-union.md) included the time in which nothing looked the id up.

**Fix.** It restarts when the last failure has expired.

**Cost.** None.

**Test.** `FramingTest.reportsNoOutageForSchemaThatNoRecordAwaits`.
