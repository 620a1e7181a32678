# Restarts doubled a worker's resident memory

- **Found by:** earlier measurements; the independent test of long-running jobs found the trigger.
- **How it showed:** A worker with 128 tasks grew from 710 MiB to 1,500 MiB in 60 restarts, with unchanged state.
- **Cause:** Small tasks have pages below 2 MiB, which glibc keeps resident after `free`.
- **Fix:** A store that closes calls `malloc_trim`, if a 32nd of the budget has been freed in small allocations since the last call. The worker now grows from 698 MiB to 737 MiB in 60 restarts.
- **Cost:** The restored tasks fault their pages in again. Not timed.
- **Test:** `ProcessMemoryTest.returnsTheMemoryOfSmallTasksToTheKernel`.
