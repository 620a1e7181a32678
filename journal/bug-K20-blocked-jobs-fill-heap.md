# Jobs that block one after another can fill the heap

**Found by** a review, by calculation.

**How it showed.** It has not been reproduced. Ten jobs would hold [about 0.8 of the heap](blocked-jobs.md).

**Cause.** A new job divides the limit of staged output, but a blocked job keeps the unsaved output that it staged under its larger limit.

**Open.** No fix was tried. Blocked tasks would have to spill when their limit falls.

**Test.** None.
