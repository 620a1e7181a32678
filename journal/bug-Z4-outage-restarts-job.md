# An outage of ten minutes restarted the job

**Found by** the independent review of the promises, as a contradiction between the documents.

**How it showed.** A server that is down for all is promised to cause no recovery. In the simulator, an outage of the snapshot store or of ZooKeeper for 12 minutes caused one.

**Cause.** The checkpoint timeout counted while the checkpoint waited for a server.

**Fix.** It stands still while a worker or the leader reports an outage, or a write of the job's record is pending. The [timeout of a restore](bug-K13-restore-without-timeout.md) stands still too,
unless a worker has passed a probe of the servers within the last minute: the outage is then the restoring worker's own.

**Cost.** A task that hangs during an outage is noticed only ten minutes after the outage has ended.

**Test.** `JobProgressTest.waitsThroughOutageForAllWithoutRecovery` and `replacesWorkerWhoseRestoreFailsAlthoughProbesPass`.
