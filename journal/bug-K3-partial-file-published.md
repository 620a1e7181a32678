# A value from a file that was still being written was published

Found by the review of the file input, and reproduced by the independent test of files and types.

**How it showed.** A writer had written `24` of `24690`. The job billed 24 and finished before the writer continued.

**Cause.** An unterminated last line counts as a record, because many complete files have one.

**Fix.** A new job refuses a file that ends within a line while a process has it open for writing, which it finds in `/proc`. The check follows the fingerprint, so a writer that finishes in between is noticed as a change.

**What cannot be known.** A writer on another machine, of another user, or one that reopens the file for each write, leaves the same bytes and attributes as a complete file without a final line end. No reader can tell them apart before the next write. That write halts the job if it still runs.

**Rejected.** Refusing every unterminated file, or waiting for a quiet period: see [the fingerprint](file-fingerprint.md). A read lease (`F_SETLEASE`) also sees other users' writers, but needs ownership of the file and signals the JVM.

**Cost.** A scan of `/proc` at the first start, only if a file is unterminated.

**Test.** `FileMisreadTest.refusesUnterminatedLineOnlyWhileFileIsBeingWritten`. An invisible writer stays a known issue, with the expected failure `files/unseen-writer-completes-line`: the file `…,24` of a finished writer and that of a paused one are equal byte for byte and in every attribute, so any rule treats them alike, and refusing both refuses ordinary files.
