# The downloads of a planned switch filled the heap

**Found by** an independent test of limits.

**How it showed.** A rescale to 128 tasks ended a new worker of 256 MiB with `OutOfMemoryError`.

**Cause.** Each moving store downloaded a whole table to the heap, all at once, and often the same one.

**Fix.** The downloads of a process share a 32nd of the heap, and a store skips a table that another has downloaded meanwhile.

**Cost.** A warm-up on a small heap downloads one table at a time, so less may be local at the switch.

**Test.** `LargeReadLimitTest`.
