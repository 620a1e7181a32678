# Many CSV files filled the heap with their headers

Found by the independent test of the connectors. 6e56040 finishes the same input.

**How it showed.** 10,000 files of 200 columns ended a process of 256 MiB with `OutOfMemoryError`.

**Cause.** Each file kept its header's names and its decoder, outside any budget.

**Fix.** They now count towards the budget of the read buffers, and get at most half of it. A file beyond that parses its header again at each read. Sharing equal headers was rejected, since it bounds no distinct ones.

**Cost.** The repeated parsing was not measured. An unfinished gzip file keeps its header.

**Open.** The rest of a file's state is still outside the budget: with this fix, 25,000 files ended `weir run` in 128 MiB, and 100,000 did not start within 90 s in 256 MiB.
A class histogram shows about 4 KiB for each file, with three copies of its position. The limit on positions should depend on the heap, which was not tried.

**Tests.** `FileMemoryTest.retainsNoHeaderOfEachFile`, and `files/many-files-fill-heap` in `system-tests/known-issues`.
