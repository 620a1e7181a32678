# A deleted FIFO refused the upgrade of another flag

**Found by** the independent test of the operator's tools.

**How it showed.** A job was submitted with a FIFO as `--feeder-limits`. After the FIFO was deleted, an upgrade of another flag exited with 2.

**Cause.** `SubmittedFiles` asks the file system whether a path is a stream, and a deleted one is not.

**Fix.** A missing file of a flag that the command leaves out keeps its submitted content, and the command says so. A resume without an upgrade had that rule already.

**Considered.** Recording streams in the job definition needs a new format version, and would not cover saved jobs.

**Cost.** An upgrade from a machine that lacks an edited file continues with the submitted content and a message, instead of failing.

**Test.** `SubmittedFilesTest.keepsContentOfMissingFileUnlessNewFlagNamesIt`.
