# A schema id that was registered later still counted as absent

**Found by** the independent test of the latest connector and upgrade fixes.

**How it showed.** A job halted at a branch whose id the registry had by then. No release had it.

**Cause.** An [absence](bug-transient-404-halts-union.md) never expired.

**Fix.** It is a property of the last failure, and expires with it.

**Cost.** None.

**Test.** `FramingTest.countsAbsenceFromTheLastOtherFailure`.
