# The headers of gzip files filled the heap

Found by the independent test of the fixes to formats. 6e56040 does not have it.

**How it showed.** 1,000 gzip files of 2,000 columns ended a process of 256 MiB with `OutOfMemoryError`.

**Cause.** An unfinished gzip file kept a string for each column, whatever the budget.

**Fix.** Beyond the budget, it keeps only [its compressed header](bug-released-header-shrinks-reads.md).

**Cost.** The names are decompressed at each read, which was not measured. The compressed headers may exceed the budget.

**Test.** `FileMemoryTest.retainsNoHeaderOfEachFile`.
