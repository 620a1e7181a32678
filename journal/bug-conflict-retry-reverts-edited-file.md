# The retry after a conflict reverted a confirmed edit of a parameter file

**Found by** the independent test of the fixes for repeated requests. No release had that retry.

**How it showed.** Two overlapping upgrades exited with 0, and rows used the content from before the edit.

**Cause.** The [fix for pipes](bug-upgrade-retry-empties-piped-file.md) kept the content of every file across the retries.

**Fix.** Only the content of a pipe, device or descriptor is kept.

**Cost.** None.

**Test.** `SubmittedFilesTest.readsRegularFileAgain`.
