# `state get` showed a table row that a reread had deleted

**Found by** a review of the code.

**Symptom.** `weir state get` printed a row of a keyed table that the job treats as deleted.

**Cause.** Such a row stays in the state, and each lookup applies the partition's rereads. The command did not.

**Fix.** `GetCommand` applies the rereads of the checkpoint's positions with the same method.

**Cost.** None.

**Tests.** `TableStateTest`.
