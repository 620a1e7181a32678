# A state command converted the job record of an earlier release

Found by the independent test of the operator's tools.

**How it showed.** After `weir state inspect --directory`, the release that had saved the job refused its record as damaged.

**Cause.** The state commands started a coordinator, which claims each job record and writes it in the current version.

**Fix.** They read the record through `RunStores`, and start no coordinator.

**Cost.** None.

**Test.** `ResumeCheckTest.inspectsStateWithoutRewritingTheJobRecord`.
