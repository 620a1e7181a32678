# An earlier submission started a job after a confirmed cancel

**Found by** the independent check of the history.

**How it showed.** During a ZooKeeper outage, the operator interrupted `weir submit` and ran `weir cancel`. It exited with 0, and the job then started and published.

**Cause.** A cancel knew a submission only while a worker checked it. It missed one that waited for a store before that check, or whose acceptance was being written. A stop missed the first kind too.

**Fix.** The leader lists each submission from its arrival to its answer. A cancel, or a stop that succeeds, withdraws those that arrived before it, and they fail with 409.
If the acceptance is being written, the submission succeeds, and the cancel is written after it.

**Attempt rejected.** Ending the job whenever its record has a pending write would turn a stopped or finished job into a cancelled one.

**Cost.** None.

**Test.** `PendingRequestTest`.
