# A jar that removed an unread source could not replace a lost jar

**Found by** the independent test of the fixes for unread sources. No release had it.

**How it showed.** `weir resume --jar` exited with 3 and named the lost object.

**Cause.** The [restore point](bug-rollback-loses-unsaved-start-offsets.md) records the location of a removed source, for which it loads the previous version.

**Fix.** A lost version makes that location unknown.

**Cost.** None.

**Test.** `JobPreparerTest.removesUnreadSourceAlthoughThePreviousVersionIsLost`.
