# A limits file with only a header silently applied the default limit

Found by the test of input variants.

**How it showed.** No alarm was raised, and no message was given.

**Cause.** An empty table was taken for no table.

**Fix.** The meter job refuses such a file through `JobArguments.refuseNewValue`, which applies to a new job or a changed file.

**Rejected.** Throwing while the graph is built: a saved job with such a file could then not even be stopped.

**Cost.** None. A job that was saved with such a file continues.

**Test.** `ResumeCheckTest.refusesLimitsFileWithoutRows`.
