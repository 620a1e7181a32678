# After a rescale, the task of a large key loaded all of its state

- **Found by:** the independent test of state.
- **How it showed:** With a list of 1.5 GB and `--state-memory 256m`, a resume at the parallelism 256 took over 2,000 MiB.
- **Cause:** A task's size was estimated by its share of the key groups, and the load never compared its rows with the budget.
- **Fix:** A load ends when it has used up its reservation and the budget is exceeded. The store is closed and opened again, and reads the larger of its two trees on demand.
  A rehearsal ends at twice its intended size. The same resume takes 395 MiB.
- **Cost:** Such a task reads up to the budget's size in vain, once for each of its two trees at most.
- **Test:** `RestoreMemoryTest.leavesOneLargeKeyInTheRunsAfterRescaling`.
