# A source without event time kept an idle source from advancing

**Found by** an independent test of operators.

**How it showed.** Silent payments never followed the orders' clock once the job also had an unrelated change stream (`operators/change-stream-disables-idle-timeout`).

**Cause.** The lowest clock of the other sources included those without event time, whose `NO_CLOCK` means "never", not "not yet".

**Fix.** The trigger has each source's clock, and a source task takes the minimum over those for which `SourceNode.hasEventTime`.

**Not changed.** Such a job's commit records have no watermark. That is true: nothing bounds the times in the rows of the source without event time.

**Cost.** None.

**Test.** `IdleTimeoutTest.sourceWithoutEventTimeHoldsNoIdleSourceBack`.
