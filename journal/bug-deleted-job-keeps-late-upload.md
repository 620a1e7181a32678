# State that was uploaded after `weir delete` stayed in the store

**Found by** an independent test of the operator's tools: `deleted-job-keeps-late-upload`.

**How it showed.** A job was cancelled and deleted while one of its uploads took 4 s. That object stayed for good, since no record named the job's id any more.

**Cause.** A worker deleted its unreported objects once, at the end of the attempt, and so missed those still in flight.

**Fix.** From then on, each write that ends deletes its own objects (`ObjectTracker`). That also frees them at once after any recovery.

That did not pass the case, whose slow upload had lost to its hedge, so that no write was waiting for it. The worker therefore also deletes its unconfirmed tries by name, 10 s, 40 s and 3 minutes after the attempt.

**Rejected.** Further passes of the leader over the old id: they would delete objects that an operator restores from a versioned bucket after a deletion by mistake.

**Limit.** An object stays if the store completes it after the deletion, and after the end of its worker or those 3 minutes.

**Tests.** `ObjectTrackerTest`, for both kinds of upload.
