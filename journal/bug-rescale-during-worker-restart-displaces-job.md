# A rescale during a worker's restart stopped another job

**Found by** the independent test of the heap plan.

**How it showed.** A rescale from 64 to 256 was accepted while a worker was down. When the worker returned, a second job lost its heap.

**Cause.** The rescaled job fitted nowhere and kept its priority.

**Fix.** That of [the corrected rescale](bug-corrected-rescale-displaces-job.md).

**Cost.** The rescaled job waits instead.

**Test.** `TaskHeapTest.displacesNoJobByRescaleDuringWorkerRestart`.
