# A planned change read input twice

**Found by** the independent test of the operator's tools.

**How it showed.** At each SIGTERM, about 1,000 records were read again. The output was exact, but the functions ran twice.

**Cause.** The sources continued after the barrier of the last checkpoint, until its publication ended the attempt.

**Fix.** The trigger says whether its checkpoint serves a stop, rescale, drain, upgrade or handover, and the sources then read nothing after its barrier.

**Cost.** None: that work was discarded.

**Test.** `LeaderChangeTest.processesNoRecordTwiceInPlannedChanges`. Its first version passed without the fix, because the simulated sink publishes at once; it now delays the sink.
