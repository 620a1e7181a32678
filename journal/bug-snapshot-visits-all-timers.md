# After an eviction, each snapshot visited all timers in memory

**Found by** a review of the code. A profile of Nexmark 16 with 400 MiB of state memory confirmed it, with 4% of the CPU time.

**Cause.** Once some timers are only in the runs, `TimerTree.sweepRows` removed the uploaded rows beyond the horizon after each snapshot, and rebuilt the lists of all others.

**Fix.** A sweep waits until it may remove a sixteenth of the rows, or the horizon is lowered. An uploaded row beyond the horizon agrees with the runs, so it is harmless.

**Cost.** Up to a sixteenth more timer rows in memory.

**Test.** `TimerPrefetchTest.visitsNoLoadedTimersAfterSmallSnapshots`.

**Other leads of that review.** A task has at most 32,767 pages, and a row above 1 MiB gets its own, so such rows reach the limit at 32 GiB. That follows from `RowArena.addPage`, and was not run; the manual now states it.
The message for a null value in an aggregation advised `filterRows`, which a saved job may not add. It now gives that advice only for a new job.
A third lead said that removing an asynchronous call needs `--drop-saved`. `RestorePlanner.checkFunctions` checks only keyed functions, and exempts an upsert stream's shuffle; such a call is neither. That was read, and not run.
