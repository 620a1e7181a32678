# A repeated submission was refused although it had created the job

**Found by** the independent test of the stores, with a fuzzer of lost replies.

**How it showed.** The connection of `weir submit` was reset. The repetition exited with 3, "already running", and the job ran.

**Cause.** The leader refused while a write of the record was pending, even the first attempt's own, and while a finished job published its last checkpoint. The client checked for an effect only after a start from a savepoint.

**Fix.** The leader waits for the pending writes and then decides, and it accepts the recorded configuration of a job that is finishing. The client applies [its check](bug-repeated-fork-confirms-other-job.md) to every new job.

**Cost.** One more status request for each submit and resume. A submission that meets a pending write waits for at least one tick.

**Test.** `RepeatedSubmissionTest`, in the simulator, and `LostReplyTest`.
