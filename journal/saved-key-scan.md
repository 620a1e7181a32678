# Publishing the state that a job starts with

**Problem.** An upsert stream has only the keys that change. A job that started from a savepoint needs a new output, so that output lacked the bill of every silent meter:
90 of 100 bills arrived in one run, and nothing said so.

**Rule.** A job that has state before its first checkpoint calls `processSavedKey` for each key. Its commit records have `"complete": false` until the last call, and it cannot finish before that.

| Option | Why not |
| --- | --- |
| Copy the old output | It may be lost or of another kind, and an import has none |
| Mark every key for `processCheckpoint` at the restore | One checkpoint holds all rows, marks need memory for each key, and that callback emits only what changed |
| A flag in each row | Rewrites all state |
| Iterate over the rows in memory | They are only a part of a large state, and their order changes with each restore |
| **Read the key tree's runs in hash order, and save the remaining hash ranges in the manifest** | Chosen. A range splits at any parallelism, and is saved atomically with the rows |

The runs of the last uploaded snapshot are enough, because each key that the job started with is in them until it is deleted. They only name the keys; the callback reads current state.

**Bounds.** A task makes one call for each of its key groups in an attempt's first checkpoint, and twice as many in each later one, up to about a million for the function. It then requests the checkpoint,
so the sink's speed sets the pace. The limit on staged output applies too. Waiting input gets three quarters of the task's time. A read of a time map in the callback blocks;
keys arrive in the order of its blocks, so one read serves many.

The end of bounded input makes each checkpoint due at once. That cut a scan of 600,000 meters into 174 checkpoints, so it no longer counts during a scan.

**Expiry.** The first design ignored it. But bounded input raises the watermark to infinity, which expires every earlier billing period while most keys are still pending.
Suspending expiry in each task until its own scan ends is not enough either: a rescale gives a task the latest expiry of its predecessors. So the leader's trigger says when a saved checkpoint is complete.

**Keys with only a time map entry or a timer** get no call. Those trees are ordered by time, so listing their keys once would need a sort of all history.

**Jobs that an earlier release started from a savepoint** lack the same rows, so their first deployment starts the scan. Writing `"complete": true` for them would have been false.

**Verification.** Which checkpoint repeats a bill depends on timing. Putting the hash ranges into the commit record would let `weir verify` compute it, but would publish the key hash as a contract.
The verifier instead reads the keys of the scan's checkpoints first, 8 bytes for each row, and then checks values, repetitions and completeness.

**A later function counted the scan's records twice.** A function whose `processSavedKey` emits to its main output also feeds every other consumer of that output, and those have their own saved state.
A line in the guide said so, which left the default unsafe. Dropping the records would be wrong for a function without state, and whether a function is idempotent cannot be known.
So the job halts when such a record reaches a keyed function, a window or a group, other than the shuffle of an upsert stream, unless the job has called `forwardSavedKeys()`.
The check exists only in attempts that start with pending keys, so steady state pays nothing. The first version left out a checkpoint callback that the scan requests, and a fork counted 200 for 100 through it. Such keys are now marked if the function feeds other state.
