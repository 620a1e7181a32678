# A compaction after a lower parallelism exhausted the heap

- **Found by:** the independent test of state.
- **How it showed:** A job that was stopped at the parallelism 16 and resumed at 1 ended with an `OutOfMemoryError` in `MergeCursor`, after each start.
- **Cause:** The task inherited about 500 runs, and one merge opened all of them and read at least a section of each.
- **Fix:** A merge opens a run only when it reaches the run's first key or key group, and divides its buffer among the runs that overlap.
  Runs of timers and time maps overlap in key order, so a compaction takes at most 256 of them. Sections are [read in chunks](bug-compaction-of-large-values-out-of-memory.md).
- **Cost:** More than 256 inherited runs of timers or of a time map take several compactions, each of which rewrites the result of the previous one.
- **Test:** `ProcessMemoryTest.compactsTheRunsOfManyTasksInOne`. No test reaches the limit of 256.

A read of timers that are not in memory still opens all timer runs, until they are compacted. It now holds a block and an index for each, not a section.
