# An `Error` in a function's factory leaked the restored state

- **Found by:** the independent test of long-running jobs.
- **How it showed:** With 100 MB of state, each halt after an `UnsatisfiedLinkError` added about 320 MiB to the worker's resident memory.
- **Cause:** `TaskRestorer` closed the opened store only for a `RuntimeException`.
- **Fix:** It closes the store unless the task was created. The resident memory now stays at 343 MiB through four such halts.
- **Cost:** None.
- **Test:** `FailedRestoreTest`.
