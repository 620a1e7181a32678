# Leads on state, operators and erasure

| Lead | Outcome |
| --- | --- |
| `TimerTree.loadTimers`: a stale tombstone may hide a saved timer | Fixed by removing its precondition, without a reproduction of its own; see `bug-switch-revives-deleted-timer.md` |
| Windows, joins and sorting accept an erasure and write no delete | Fixed; see `bug-erasure-incomplete.md` |
| An erasure's report omits the forks of forks | Fixed; see `bug-erasure-omits-copies.md` |
| An unconsumed main output | Fixed; see `bug-unconsumed-side-output-dropped.md` |
| `TableRepair.repairRuns` holds a table for each store at once | Open; not reproduced |
