# A job that waited for heap took a drained worker

**Found by** the second independent test of placement by heap.

**How it showed.** `weir drain` exited with 0. Within 3 s, the drained worker had 1,800 tasks of a job that had waited for heap.

**Cause.** The fix for [quarantined workers](bug-quarantine-leaves-job-without-heap.md) offered every excluded worker to a job that lacked heap.

**Fix.** A lack of heap adds only quarantined and impaired workers.

**Cost.** If another worker is lost after a drain, a job can wait for heap until that worker or the drained one restarts.

**Test.** `TaskHeapTest.givesNoTasksToDrainedWorkerForItsHeap`, in the simulator. The finder's script passed on real processes.
