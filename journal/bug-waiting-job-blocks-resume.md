# A job that waits for a lost worker keeps another job from resuming on an empty worker

**Found by** the independent test of the fix named below.

**Promise.** O1: `resume` continues a stopped job. The journal names the kept share as a cost.

**Trigger.** Two jobs run on two workers, and one worker is lost. The first has `--min-workers 2` and waits. The second recovers and publishes; it is then stopped and resumed unchanged.

**Effect.** `weir resume` exits with 0, and the job waits for heap although the worker has no task. Its status does not name the job that holds the heap.

**Cause.** `PlacementPolicy.recordSubmission` (line 79) ends the priority at a resume, so `computeAvailableBytes` (line 227) subtracts the share of a job that cannot run.

**6e56040** passes.

**Open. Untried:** Keep the priority through a resume that needs no more heap, or lend the share of a job that lacks workers. Name the reservation in the status.

**Test.** The expected failure `stores/waiting-job-blocks-resume`.
