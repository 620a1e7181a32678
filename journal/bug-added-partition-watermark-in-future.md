# An added partition got a clock in the future

**Found by** the independent test of recovery.

**How it showed.** `--allowed-delay` was raised from 30s to 2h, a partition was added, and the delay was lowered again. The partition's watermark was then 2 h ahead of all input,
so its readings were late and its feeder raised no alarm.

**Cause.** A new partition's clock was the job watermark plus the delay. A raised delay holds the watermark, so that sum was a time that no record had shown, and it was saved like an observed one.

**Fix.** `SavedClocks` gives a new partition the lowest clock of its source's unfinished partitions, as the corrected contract says. The same fault was suspected, and then shown, for the partitions
after `--replace-input` and for those of an added source. The first follow the same rule. An added source's clock is at most the lowest of the other sources of the function whose watermark it takes.
With a delay that was lowered as the partition joined, the old rule gave a clock that was too old, and a false halt; the new one covers that too.

**Cost.** None. A clock that an earlier release has already saved cannot be told from an observed one, and stays.

**Test.** `SavedClocksTest.partitionThatJoinsUnderRaisedDelayIsOnTimeAfterItIsLowered`, for all three ways to join.
