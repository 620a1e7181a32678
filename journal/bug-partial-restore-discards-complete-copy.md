# The directory sink deleted the only complete copy of a checkpoint

**Found by** the independent test of the fixes to restored stores and proxies.

**How it showed.** A restore left a checkpoint complete within its marker, and with only `commit.json` in the output. The job continued without its rows. No release has it.

**Cause.** [The check for a duplicate](bug-stale-marker-content-blocks-output.md) compared only `commit.json`.

**Fix.** It compares every file, and halts at a difference.

**Cost.** None.

**Test.** `DirectorySinkTest.haltsIfOnlyTheMarkerHasAllFilesOfACheckpoint`.
