# Prefetches of large values filled the heap

**Found by** an independent test of the data path.

**How it showed.** `datapath/record-prefetch-fills-heap` (130 values of 5 MiB) and `datapath/timer-prefetch-fills-heap` (1,500 of 256 KiB): `OutOfMemoryError` at every restart.

**Cause.** 192 lookups each held a block and a copy of its value. The look-ahead of timers retained up to 1,024 rows, a count that came from the mean row.

**Fix.** A prefetch takes a permit of `LargeValueLimit` for a large block, and copies a value only within its load's limit of bytes. The look-ahead of timers ends at that limit; the due key's row is always loaded.

**Cost.** Prefetches of values above 64 KiB run fewer at a time. Their limit adds a 32nd of the heap to the peak.

**Test.** `LargeReadLimitTest`, `TimerPrefetchTest.readsFewLargeRowsAhead`.
