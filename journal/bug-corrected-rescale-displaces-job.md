# Two rescales stopped another job where a single one was refused

**Found by** the independent test of the heap plan.

**How it showed.** A job was rescaled from 120 to 400 and waited for heap. A rescale to 240 then stopped a second job.

**Cause.** A job without shares displaces no other, so its rescale was accepted, but it kept its priority.

**Fix.** A rescale to a higher parallelism that leaves the job without shares gives it the next submission number, in the same write of the job record.

**Cost.** The job stays last if the rescale is undone, so a job that has taken its heap keeps it.

**Test.** `TaskHeapTest.displacesNoJobByCorrectedRescale`.
