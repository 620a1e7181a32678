# A null accumulator dropped panes of a sliding window

Found by a developer who searched for the cause of [a file that ended early](bug-null-from-mapper-ends-file.md) elsewhere.

**How it showed.** In the test harness, a job whose `mergeAccumulators` returned null for two panes finished without an error.

**Cause.** The merge of a window's panes took null for "no pane yet", so it started again at the next pane.

**Fix.** That null fails the job.

**Cost.** One null check for each merge.

**Test.** `WindowPropertyTest.failsAtNullAccumulatorOfMergedPanes`.
