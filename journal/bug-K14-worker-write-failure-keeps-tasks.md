# A worker whose reads passed and whose writes failed kept its tasks

Found by the review of partial cuts, and confirmed by the independent check of recorded histories.

**How it showed.** All jobs stalled for the whole fault.

**Cause.** The worker reported nothing while its upload hung, and its probe only read.

**Fix.** See [the same fault of the leader](bug-leader-write-failure-no-takeover.md). A worker's probe of its servers always writes. Its probe of the sink still only reads, because a write there would be visible.

**Cost.** See there.

**Test.** `PartialCutTest.movesTasksOffWorkerWhoseWritesAloneFail`.
