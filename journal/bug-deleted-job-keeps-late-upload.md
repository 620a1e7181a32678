# State that was uploaded after `weir delete` stayed in the store

**Found by** an independent test of the operator's tools: `deleted-job-keeps-late-upload`.

**How it showed.** A job was cancelled and deleted while one of its uploads took 4 s. That object stayed for good, since no record named the job's id any more.

**Cause.** A worker deleted its unreported objects once, at the end of the attempt, and so missed those still in flight.

**Fix.** From then on, each write that ends deletes its own objects (`ObjectTracker`). That also frees them at once after any recovery.

**Rejected.** Further passes of the leader over the old id: they would delete objects that an operator restores from a versioned bucket after a deletion by mistake.

**Limit.** An object stays if its worker ends, or gives up its request, before the store completes it after the deletion.

**Test.** `ObjectTrackerTest.deletesObjectWhoseUploadEndsAfterItsAttempt`.
