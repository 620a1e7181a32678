# A read decoded a dropped function's state with its successor's types

**Found by** a review of the code.

**How it showed.** In the simulator: while the sink is down, one version drops a function and the next adds one with its name. Reads answered from the old state.

**Cause.** Reads use the current version's codecs on the published checkpoint.

**Fix.** They wait until a checkpoint that this version can read is published (`StateCompatibility`).

**Cost.** Reads get 503 meanwhile.

**Test.** `ContinuedStateTest.readWaitsWhilePublishedStateBelongsToDroppedFunction`.
