# A backup could not be restored without the first site's `./limits.csv`

**Found by** an independent test of backups.

**How it showed.** Exit code 2 (`restore-needs-lost-parameter-file`).

**Cause.** The definition has the normalized path, and the command asked for the original one.

**Fix.** A missing file is also looked up by its normalized path.

**Cost.** None.

**Test.** `SubmittedFilesTest.keepsContentOfMissingFileUnlessNewFlagNamesIt`.
