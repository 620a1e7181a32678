# An id never counted as absent if each answer took 5 s

**Found by** the independent test of the latest connector and upgrade fixes.

**How it showed.** The job waited instead of halting. No release had it.

**Cause.** The [expiry of the last failure](bug-separate-404-responses-halt-union.md) was checked at the end of the next look-up.

**Fix.** It is checked at its start.

**Cost.** None.

**Test.** `FramingTest.countsTheDurationOfLookupAsAbsence`.
