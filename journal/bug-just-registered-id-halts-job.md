# A value that follows the registration of its schema id at once halted the job

**Found by** the independent test of the latest connector and upgrade fixes.

**How it showed.** An id of `invalid-schema-ids` had been absent. The halt said that the registry lacks it.

**Cause.** An absence holds for 5 s after the last look-up.

**Fix.** An absent id is [looked up again](bug-absent-ids-expire-in-turn.md) while branches are checked. The reproduction then passed in three of three runs. By reading, a value that arrives before the next look-up has ended can still halt the job; a resume continues it.

**Cost.** Up to two look-ups a second for each absent id.

**Test.** `FramingTest.keepsLookingUpAbsentIdWhileBranchIsUndecided`.
