# The dashboard silently showed another job

**Found by** the independent test of the dashboard.

**How it showed.** It did after a submission whose name sorts first, and for `#job=nope`.

**Cause.** Each refresh fell back to the first job.

**Fix.** The tab keeps its job, and an unknown name gives a message.

**Cost.** None.

**Test.** `DashboardTest.keepsShownJobAndRefusesUnknownJobAndLongToken`.
