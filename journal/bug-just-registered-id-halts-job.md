# A value that follows the registration of its schema id at once halted the job

**Found by** the independent test of the latest connector and upgrade fixes.

**How it showed.** An id of `invalid-schema-ids` had been absent. The halt said that the registry lacks it.

**Cause.** An absence holds for 5 s after the last look-up.

**Fix.** An absent id is [looked up again](bug-absent-ids-expire-in-turn.md) while branches are checked. That alone failed for a value that arrived before the next look-up had ended, so a halt now [awaits a later look-up](bug-refreshed-absence-halts-job.md).

**Cost.** Up to two look-ups a second for each absent id.

**Test.** `FramingTest.keepsLookingUpAbsentIdWhileBranchIsUndecided` and `looksUpAbsentIdAgainBeforeHalt`.
