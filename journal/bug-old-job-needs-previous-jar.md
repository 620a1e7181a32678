# A new jar could not replace the lost jar of a job that 6e56040 saved

**Found by** the independent test of the latest connector and upgrade fixes.

**How it showed.** `weir resume --jar` was refused. No release had it.

**Cause.** The stream keys of an old checkpoint come from the previous version, and the [earlier fix](bug-removal-needs-previous-jar.md) covered only the locations.

**Fix.** A lost version counts as one that cannot be loaded, for every use.

**Cost.** The stream keys of such a job are not compared, as in 6e56040.

**Test.** `JobPreparerTest.replacesLostVersionOfOldCheckpoint`.
