# `--state-memory` does not bound rows that wait for a callback, or one call's changes

**Found by** the independent test of long runs.

**How it showed.** With 1 GB of state and `--state-memory 64m`, a million timers that request a callback take about 1,600 MiB, and one call that writes a million map entries 3,200 MiB.

**Cause.** A row that is marked for a callback is never evicted. A spill starts only between calls, and copies the changed rows once more.

**Open.** No fix was implemented. An unchanged marked row could shrink to its key, but callbacks have no prefetch, so each might block on the snapshot store.
A write could spill from inside the call, but the previous snapshot must be uploaded first, and only the task's own steps finish its copy.

**Test.** The known issue `files/state-memory-exceeded` shows the second half: 1,387 MiB for 400 MB in one call, against 404 MiB in 40,000 calls.
