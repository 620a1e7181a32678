# A halt in a timer still overtakes the publication, at every resume

**Found by** the independent test of the fix named below.

**Promise.** C2 (every saved checkpoint is published), O6. 86226a1b is incomplete; 6e56040 has it too.

**Trigger.** The sink needs 2 s for a commit, and a timer throws `JobHaltedException` because of a parameter. The job halts with saved=3, published=1, and so does each of three resumes. `weir stop` and `weir resume --limit` exit with 3, so the parameter cannot be corrected without a new jar. The same exception at a record (`--control`) works.

**Cause.** JobController.java:523 takes `failure.isFatal() && failure.position() == null` for a failure that may concern the output. A failure in a timer has no position; by the code, neither has one in a window or a checkpoint callback.

**Open. Untried:** Delay the halt for each `Report.Failed` of a task, and keep it immediate for failures of the publication and of the output check. A second fatal failure already ends the last attempt.

**Test.** The expected failure `kafka/timer-halt-leaves-output-unpublished`.
