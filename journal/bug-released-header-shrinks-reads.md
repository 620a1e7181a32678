# Throughput collapsed when CSV headers exceeded their heap budget

Found by the independent test of the fixes to formats. 6e56040 does not have it.

**How it showed.** With 128 MiB of heap and 4 ms for each open, 200 files of 200 columns gave 63,017 of 800,000 rows in 60 s.

**Cause.** A header beyond the budget was parsed from its file at each read. The task took that time for a cost of each record, and shrank its reads to one record.

**Fix.** Such a header is kept with compressed column names, and is restored without I/O.

**Cost.** Parsed headers get 1/4 of the budget instead of half. If even the compressed ones exceed 3/4, the other plain files are still parsed at each read, and can be slow until the heap is raised.

**Test.** `FileMemoryTest.readsNoHeaderAgainAfterItsRelease`.
