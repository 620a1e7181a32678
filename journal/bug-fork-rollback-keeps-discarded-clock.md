# A job from a savepoint kept the effect of a withdrawn rejection

**Found by** the independent test of the operator's tools.

**How it showed.** A job started from a savepoint with a rejection of a saved first record, took no checkpoint, and was resumed with `=unset`. It had 2 usage rows and 2 alarms instead of 60 and 1.

**Cause.** `ForkBaseline` took clocks and watermarks from the job's restore point, in which the rejection had replaced them.

**Fix.** Unless the input was replaced, it takes them from the savepoint.

**Cost.** None. If the savepoint's manifest has been deleted, the restore point is still all that is known.

**Test.** `SavedClocksTest.forkWithoutCheckpointRegainsTheClockOfAWithdrawnRejection`.
