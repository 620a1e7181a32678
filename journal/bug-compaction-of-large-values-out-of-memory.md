# A compaction of large values exhausted the heap

- **Found by:** the independent test of state.
- **How it showed:** A job with values of 50 KB and a heap of 256 MiB ended with an `OutOfMemoryError` after its 40th checkpoint, and again after each restart.
- **Cause:** `RunCursor` always read a whole section of 128 blocks, which for such values is a whole table, and `MergeCursor` held one for each of 40 runs.
- **Fix:** A section that exceeds the cursor's chunk is read like a table: its index, then its blocks in chunks. That alone would leave 40 times the largest value,
  so a block that exceeds the chunk and 32 KiB is cut before its last value, the only one that can be large. The value is read again if the merge returns it.
  The buffers of a merge and of a restore follow the heap. All scans use these cursors, and the format is unchanged.
- **Cost:** One more read for the index of a large section, and a block above the chunk size is read twice. A heap below about 1 GiB has smaller chunks. Not timed.
- **Test:** `ProcessMemoryTest.compactsRunsOfLargeValues`, with a heap of 48 MiB.

Ending sections by their bytes in the writer was rejected: stored tables would have kept the fault.
