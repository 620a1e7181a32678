# Leads on state, operators and erasure

| Lead | Outcome |
| --- | --- |
| `TimerTree.loadTimers`: a stale tombstone may hide a saved timer | Fixed by removing its precondition, without a reproduction of its own; see `bug-switch-revives-deleted-timer.md` |
| Windows, joins and sorting accept an erasure and write no delete | Fixed; see `bug-erasure-incomplete.md` |
| An erasure's report omits the forks of forks | Fixed; see `bug-erasure-omits-copies.md` |
| An unconsumed main output | Fixed; see `bug-unconsumed-side-output-dropped.md` |
| `TableRepair.repairRuns` holds a table for each store at once | Fixed without a reproduction on real processes: each table takes a permit of `LargeValueLimit` (`LargeReadLimitTest`) |
| `DeferredRecords` and the entries that `TieredStore.prepareSelection` adds are outside the heap budget | Not reproduced with 64 and 128 tasks in 128 MiB, 16 MiB of state memory and S3 delayed by 100 and 200 ms. `PendingCredits` admits only what a task processes in a second, and a load retains at most 2 KiB. Not changed |
