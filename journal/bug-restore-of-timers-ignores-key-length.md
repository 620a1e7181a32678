# A restore loaded timers with long keys far beyond the budget

- **Found by:** the independent test of state.
- **How it showed:** With 1.5 million timers, keys of 1,000 bytes and `--state-memory 256m`, the restored process took 1,775 MiB.
- **Cause:** The estimate counted 56 bytes for each timer, which holds only for keys of 8 bytes.
- **Fix:** It uses the runs' entry bytes, also for the rehearsal, and the load [stops when it exceeds the budget](bug-rescale-loads-large-key-into-memory.md). The same restore takes 172 MiB.
- **Cost:** None.
- **Test:** `RestoreMemoryTest.leavesTimersWithLongKeysInTheRuns`.
