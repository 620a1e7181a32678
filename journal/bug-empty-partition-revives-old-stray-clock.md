# Beside an empty partition, a second rejection still undid the first

**Found by** the independent test of the input fixes. No release had it.

**How it showed.** 6e56040 had saved two stray first records with one clock value, and an empty partition. After both rejections, an alarm was missing.

**Cause.** The first [fix of a second rejection](bug-second-rejection-revives-old-stray-clock.md) took equal clocks as a sign of an added partition.

**Fix.** The restore point decides, as described there.

**Cost.** None.

**Test.** `JobPreparerTest.discardsOldStrayClockAtEachResume`.
