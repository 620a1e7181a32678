# An accepted loss also skipped partitions that could be repaired

**Found by** reading the code.

**How it showed.** Kafka aborted a checkpoint's rows in two partitions, and retention deleted those of one. The job halted for that one. After `--accept-lost-rows`, the other lacked its rows too, although they were still staged.

**Cause.** The flag removed the expected rows of all partitions before any was inspected.

**Fix.** The partitions whose rows are provably absent are still written, if the checkpoint is not yet recorded as published.

**Cost.** None without the flag.

**Test.** `PartialAbortTest.repairsOtherPartitionsAfterAcceptedLoss`.
