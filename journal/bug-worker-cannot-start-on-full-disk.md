# A worker did not start on a full or read-only cache disk

- **Found by:** the independent test of the stores.
- **How it showed:** It exited at every start with only "No space left on device", and the job waited for workers.
- **Cause:** Writing the pid to `lock` and creating `state/` were conditions of the start.
- **Fix:** If either fails, the worker logs the directory and the cause, and runs without a disk cache. Without the lock it does not touch `state/`.
  A denied permission or a file in place of the directory still refuses the start, because it shows a wrong `--directory`. A failed write of a pid file names the file.
- **Cost:** Such a worker has no disk cache until it is restarted.
- **Test:** `SeparateProcessesTest.runsJobOnWorkerWhoseDiskIsFullAtItsStart`.
