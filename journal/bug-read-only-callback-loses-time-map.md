# A read-only checkpoint callback found its time maps empty

**Found by** the independent test of state and the API.

**How it showed.** A bounded job emitted totals from a time map in a read-only `processCheckpoint`. The last checkpoint's rows were all 0, with exit code 0.

**Cause.** Read-only callbacks run after the state is frozen, and the freeze applied the barrier's watermark to reads at once. At the end of the input, that expires every entry.

**Fix.** Reads use the new expiry only once the snapshot is complete, which is after its callbacks. It costs nothing.

**Test.** `CheckpointCallbackTest.readOnlyCallbackOfLastCheckpointSeesTimeMap`.
