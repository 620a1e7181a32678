# `--state-memory` did not bound rows that wait for a callback, or one call's changes

**Found by** the independent test of long runs.

**How it showed.** With 1 GB of state and `--state-memory 64m`, a million timers that request a callback took about 1,600 MiB, and one call that writes a million map entries 3,200 MiB.

**Cause.** A row that was marked for a callback was never evicted. A spill started only between steps, and one step may change any amount.

**Fix.** Above the spill limit, a marked row is evicted like any other, and leaves its key in `EvictedMarks`. The rows are read back in parallel batches before their callbacks.
If those keys alone exceed the budget, the job halts and names the option.

A change of a value, map, time map or timer now spills from inside the call, if that step alone has changed a store's share. The previous snapshot may be unfinished then.
Waiting for it could deadlock, because its bundle waits for other tasks, which may wait for a barrier that this task has queued. So the task copies and uploads that snapshot itself (`SnapshotLock`).
Due callbacks cannot run inside another call, so they stay due, and those uploads keep the expiring entries that they may read.

That alone left the two cases at 609 to 663 MiB, around their limit of 634. About 200 MiB were freed pages that the C allocator kept, so it is now trimmed each time a budget's worth of small pages has been freed.
They then took 395 to 425 MiB in two runs each, with a heap of 256 MiB.

**Cost.** One volatile read for each such change, and page faults after a trim; neither was measured. A spill inside a call holds its thread, and so does the read of evicted marks. A worker has a limit on keys that wait for a callback: about 28 million for each GiB.

**Test.** `ExceededBudgetTest`, `StoreModelTest.matchesModelWithSpillsInsideChanges` and `StateSpillTest`.
