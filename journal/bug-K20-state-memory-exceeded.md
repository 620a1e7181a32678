# `--state-memory` did not bound rows that wait for a callback, or one call's changes

**Found by** the independent test of long runs.

**How it showed.** With 1 GB of state and `--state-memory 64m`, a million timers that request a callback took about 1,600 MiB, and one call that writes a million map entries 3,200 MiB.

**Cause.** A row that was marked for a callback was never evicted. A spill started only between steps, and one step may change any amount.

**Fix.** Above the spill limit, a marked row is evicted like any other, and leaves its key in `EvictedMarks`. The rows are read back in parallel batches before their callbacks.
If those keys alone exceed the budget, the job halts and names the option.

A change of a value, map, time map or timer now spills from inside the call, if that step alone has changed a store's share. The previous snapshot may be unfinished then.
Waiting for it could deadlock, because its bundle waits for other tasks, which may wait for a barrier that this task has queued. So the task copies and uploads that snapshot itself (`SnapshotLock`).
Due callbacks cannot run inside another call, so they stay due, and those uploads keep the expiring entries that they may read.

The two cases now take 612 and 625 MiB, of which 256 MiB are heap; the control took 576 MiB before.

**Cost.** One volatile read for each such change. A spill inside a call holds its thread, and so does the read of evicted marks. A worker has a limit on keys that wait for a callback: about 28 million for each GiB.

**Test.** `ExceededBudgetTest`, `StoreModelTest.matchesModelWithSpillsInsideChanges` and `StateSpillTest`.
