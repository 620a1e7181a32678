# A leader whose writes to the snapshot store failed kept its term

Found by the independent check of recorded histories.

**How it showed.** The leader's large packets to S3 were dropped. No job saved a checkpoint for as long as that lasted, although a standby was healthy.

**Cause.** The leader's probe read an absent object, which passed.

**Fix.** `WriteMonitor` reports an outage when a process has had no write confirmed for 8 s. The leader then probes with a write of 64 KiB, as do the workers that it is compared with, so a store that refuses all writes replaces nobody. At most 64 probes run at once, because a hung mount never returns their threads.

**Rejected.** Writing in every probe: 21,600 writes a day for an idle cluster.

**Cost.** No request without a fault. During an outage, each probe also writes, lists and deletes. A single upload of over 8 s, with no other write, appears in the status.

**Test.** `PartialCutTest`: `replacesLeaderWhoseWritesAloneFail` and `keepsEpochAndLeaderWhileWritesFailForAll`.
