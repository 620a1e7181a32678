# A higher jump limit undid the rejection of a saved first record

**Found by** reading, in the independent test of the connector fixes. No release had it. It was shown only by the test below.

**How it showed.** A job of 6e56040 had saved a stray first record. After its rejection, and before the next checkpoint, a higher `--max-clock-jump` restored the stray clock.

**Cause.** The [inference of a first record](bug-old-rejection-refused-after-upgrade.md) was repeated with the new limit.

**Fix.** A clock that the restore point has discarded stays a first record's.

**Cost.** None.

**Test.** `JobPreparerTest.keepsOldStrayClockDiscardedUnderHigherJumpLimit`.
