# A finished file that an earlier release had misread did not halt the resume

Found by the independent test of upgrades.

**How it showed.** A job of 4bcc293 resumed and finished, although it had billed one meter's energy to another.

**Cause.** The check ran when a cursor was opened, and a finished partition has none.

**Fix.** `checkFinishedPartitions`, which each task calls when it opens, runs the same check for positions of version 1.

**Cost.** Each process reads such a job's finished CSV files once more.

**Test.** `FileMisreadTest.haltsAtFinishedFileThatVersion1Misread`.
