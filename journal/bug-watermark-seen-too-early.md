# A callback and a successor partition got a later watermark than was theirs

**A read-only checkpoint callback** runs after its barrier, between later messages, and `getJobWatermark` returned the task's current value.
In a callback it now returns the barrier's. `CallbackWatermarkTest` needs 300 slow callbacks in each checkpoint: with 30, or with 1,500 fast ones,
all had run before the next watermark arrived, and the test passed without the fix.

**A successor partition** joined at the saved watermark, which the end of its predecessor had already released. The leader checked for new partitions
before it saved the end of a source's last partition. It now does so for the end of any partition (`AddedPartitionTest`).

**Still open.** If each such check finds a further partition, no checkpoint is saved. A fix must hold the ended partition's watermark in the source task,
and count the preparation's discovery as a check.
