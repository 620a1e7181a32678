# A deleted job's tables stayed on the workers' disks

**Found by** an independent test of the commands.

**How it showed.** `control/deleted-job-stays-on-workers`.

**Cause.** Only a cancel told workers to delete files, and only those that then had tasks.

**Fix.** The leader's periodic list of jobs also has the ids whose objects any job reads, and workers delete the cached files of all others. So a worker that was down learns it too.

**Cost.** One directory listing on each worker every 4 s.

**Test.** `JobDeletionTest.deletesCachedFilesOfAWorkerThatWasDownAtTheDeletion`.
