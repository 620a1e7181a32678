# A stop during the write of a cancel was refused, but not withdrawn

**Found by** the independent test of the fixes for withdrawn requests.

**How it showed.** A stop arrived while ZooKeeper delayed the write of a cancel, and got 409 "The job is cancelled". After a resume, its repetition stopped the job.

**Cause.** A cancel withdraws the stops that are pending when it arrives, but the end of its write also failed the later ones.

**Fix.** A stop waits while the write of a cancel is pending. It then applies to the cancelled job, like a stop that arrives after that write.

**Cost.** Such a stop waits at most one tick longer. Like any stop of a cancelled job, it is refused if the job has unpublished output or is resumed first. Those refusals record no id.

**Test.** `RequestIdTest.appliesStopOnceAfterPendingCancelWrite`, in the simulator.
