# A leader that got no large replies from the snapshot store kept its term

Found by the independent check of the promises.

**How it showed.** Packets above 1,400 bytes from S3 to a new leader were dropped. It could not read the manifest and deployed nothing, although a standby was healthy. The status said that a worker was restoring its tasks.

**Cause.** The leader's probe read only an absent object. The status named the first worker even before the deployment.

**Fix.** `ReadMonitor` notices a read that has failed or has lasted over 4 s. The leader then uses the probe that [writes 64 KiB and reads it back](bug-worker-without-large-reads-keeps-tasks.md), as do the workers that it is compared with, so a fault for all replaces nobody.
Until the deployment, the status names the leader's read of the manifest. With MinIO and the packet filter, the standby took over and published eight checkpoints within 25 s.

**Cost.** No request without a slow or failed read. With one, the leader writes, reads, lists and deletes every 4 s.

**Test.** `PartialCutTest`: `replacesLeaderWhoseLargeReadsAloneFail` and `keepsLeaderWhileLargeReadsFailForAll`.
