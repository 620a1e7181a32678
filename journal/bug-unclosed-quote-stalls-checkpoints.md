# One unclosed quote stopped all checkpoints while the file was scanned

Found by the independent test of files and types.

**How it showed.** With 6 GB of text after the quote, no checkpoint was published for about 50 s.

**Cause.** The search for the closing quote ran within one call on the task's thread. So did an oversized line, a run of blank lines, and decompressing a gzip file again from its start.

**Fix.** A record may cost a task's thread 16 MiB of reading, and a call 64 MiB. Beyond that the search starts again on another thread, and the partition reports its position before the record until the result is taken.

**Rejected.** One budget of 16 MiB for a call: `FileSourceTest` expects a call to read a few oversized lines.

**Cost.** Up to 16 MiB are read twice. A gzip file needed [another fix](bug-gzip-stray-quotes-quadratic.md).

**Test.** `FileMisreadTest.returnsDuringSearchForDistantRecord`.
