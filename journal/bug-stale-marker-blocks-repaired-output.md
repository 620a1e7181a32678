# A repaired directory output accepted no commit

**Found by** the independent test of the fixes to restored stores and proxies.

**How it showed.** An operator put the newest checkpoint directory back into a restored output, and a consumer removed the older ones. Nothing was published. No release has it.

**Cause.** [A commit](bug-restore-over-markers-leaves-gap.md) required the directory of the last marker, which was older.

**Fix.** It requires that of the last commit record.

**Cost.** None.

**Test.** `DirectorySinkTest.continuesFromDirectoryThatIsLaterThanTheLastMarker`.
