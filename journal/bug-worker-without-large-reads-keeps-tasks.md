# A worker that got no large replies from the snapshot store kept its tasks

Found by the independent check of the promises.

**How it showed.** Packets above 1,400 bytes from S3 to one of two workers were dropped, while the job read state from the store. The job published nothing for the whole fault.

**Cause.** The probe wrote 64 KiB but read only an absent object, so the worker passed it. The worker also reported nothing while the S3 client repeated its read.

**Fix.** The probe reads its 64 KiB back. It deletes only its own objects and those older than 10 minutes, so concurrent probes do not interfere. A 404 passes, because a process whose clock is ahead may still delete the object.
`ReadMonitor` reports an outage when a read has waited for 8 s and none has succeeded meanwhile. With MinIO and the packet filter, the task moved, and eight more checkpoints were published within 23 s of the fault.

**Attempt that failed.** With the new probe alone, the worker had reported nothing after 60 s, so it was not probed.

**Rejected.** Letting the checkpoint timeout run while probes pass. An outage for all that probes do not detect, such as a sink that refuses only writes, would restart the job.

**Cost.** One more read for each probe. A single read of over 8 s, with no other read, appears in the status. The object of an interrupted probe stays until another probe runs at least 10 minutes later.

**Not tested.** The same fault between Kafka and a worker. That probe fetches no records.

**Test.** `PartialCutTest.movesTasksOffWorkerWhoseLargeReadsAloneFail` and `StoreProbeTest`.
