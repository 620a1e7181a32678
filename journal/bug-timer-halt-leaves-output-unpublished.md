# A halt in a timer overtook the publication

**Found by** the independent test of the publication before a halt.

**How it showed.** With a sink that needs 2 s for a commit, a timer halted the job with two unpublished checkpoints, at every resume. The stop that a corrected parameter needs was refused.

**Cause.** [The wait for the publication](bug-halt-leaves-output-unpublished.md) applied only to failures with a record's position. Those of timers, windows and callbacks have none.

**Fix.** It applies to each failure that a worker reports after the restore, unless it names a damaged object.

**Cost.** Such a halt shows up to 10 s later.

**Test.** `StatusTest.publishesSavedCheckpointsBeforeAHaltInAFunction`, and `kafka/timer-halt-leaves-output-unpublished` on real processes.
