# An interrupted stop ended a job that was resumed later

Found by the independent test of [the savepoint check](bug-K7-savepoint-after-store-loss.md), which had caused it.

**How it showed.** An operator interrupted `weir stop`, then cancelled and resumed the job. It published, and stopped when the old request had read the state.

**Cause.** After that read, the request checked only whether the job was active.

**Fix.** A stop is refused if the job has been resumed during its read.

**Cost.** None.

**Test.** `SavedStateTest.refusesStopOfJobThatIsResumedWhileItsStateIsRead`.
