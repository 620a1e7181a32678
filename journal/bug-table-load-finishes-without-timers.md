# A job with a table finished without firing its timers

**Found by** the independent test of the core; a regression of 3ba40c29.

**How it showed.** An upgrade removed an unread source, and the other had ended. The job finished with 0 of 3 window results.

**Cause.** No timer fires in the checkpoint that loads the tables, but a checkpoint counted as the last if all streams had ended.

**Fix.** The last checkpoint also needs the final watermark in every function.

**Cost.** None.

**Test.** `SecondSourceTest.firesTimersIfAllStreamsHaveEndedBeforeTheTableLoad`.
