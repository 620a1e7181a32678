# Jobs that blocked one after another could fill the heap

**Found by** a review, by calculation.

**How it showed.** In the simulator, a job whose sink was down kept all its staged rows after three more jobs had quartered its limit. No process was run out of memory.

**Cause.** A new job divides the limit of staged output, but a task compared its rows with the limit only when it added one, and a blocked task adds none.

**Fix.** A task wakes at each tick. If the limit has fallen since its last slice, it applies the usual rule and spills.

Not changed: batches that were already in flight to a blocked task stay in its inbox. They are a fraction of the limit under which they were sent.

**Cost.** The start of a job can make the others spill once.

**Test.** `BlockedJobTest.spillsOutputOfBlockedJobWhenOthersStart`.
