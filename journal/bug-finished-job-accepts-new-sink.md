# A finished job confirmed a new sink, and never wrote to it

**Found by** an independent test of backups.

**How it showed.** The new table stayed empty, with exit code 0 (`finished-job-accepts-new-sink`).

**Cause.** A finished job takes no further checkpoint.

**Fix.** It refuses a scan, a drop and further input.

**Cost.** None.

**Test.** `ContinuedStateTest.refusesChangeThatFinishedJobCannotApply`.
