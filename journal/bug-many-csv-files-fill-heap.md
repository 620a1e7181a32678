# Many CSV files filled the heap with their headers

Found by the independent test of the connectors. 6e56040 finishes the same input.

**How it showed.** 10,000 files of 200 columns ended a process of 256 MiB with `OutOfMemoryError`.

**Cause.** Each file kept its header's names and its decoder, outside any budget.

**Fix.** They now count towards the budget of the read buffers, and get at most half of it. A file beyond that parses its header again at each read. Sharing equal headers was rejected, since it bounds no distinct ones.

**Cost.** The repeated parsing was not measured. An unfinished gzip file keeps its header.

**The rest of a file's state.** With that fix, 20,000 files still ended `weir run` in 128 MiB (`files/many-files-fill-heap`), and 15,700 finished with 100 MiB live.
A class histogram shows over 4 KiB for each file, in about 50 objects of the source, its task and the leader, of which none dominates.
A new input may therefore have one file or partition for each 8 KiB of heap, and is refused before its files are read. From about 1 GiB on, the limit on positions comes first.
That refuses some inputs that barely ran, or that several small workers would have shared. A job that has started is not checked.

**Tests.** `FileMemoryTest.retainsNoHeaderOfEachFile`, and `ParameterLimitTest.refusesTooManyFilesAndRunsThoseNearTheLimit`.
