# The checkpoint directories of an old job filled the heap

Found by the independent test of long runs.

**How it showed.** With 302,400 entries, each worker that became the primary exited with `OutOfMemoryError`.

**Cause.** Opening the output held every entry's path and name.

**Fix.** The listing is reduced as a stream, to the last checkpoint or the first foreign name.

**Rejected.** Taking the name from the marker alone: an output that is ahead of its marker must be noticed.

**Cost.** None. The time of a listing still grows with the entries.

**Test.** `OldOutputTest.findsLastCommitInSmallHeap`.
