# Two missing schema ids were never absent at the same time

**Found by** the independent test of the latest connector and upgrade fixes.

**How it showed.** After one answer with status 503, the job still waited after 180 s. No release had it.

**Cause.** An absent id was not looked up while the other was awaited, so its [absence expired](bug-registered-id-stays-absent.md).

**Fix.** Each check of an undecided branch looks the absent ids up again.

**Cost.** Up to two look-ups a second for each absent id.

**Test.** `FramingTest.keepsLookingUpAbsentIdWhileBranchIsUndecided`.
