# A job of 6e56040 that had rejected its only partition's only record could not be resumed

**Found by** the independent test of the input fixes. No release had it.

**How it showed.** The job had its clock from a savepoint, with `--replace-input`. After the upgrade, `weir resume` exited with 3.

**Cause.** The first [fix of a second rejection](bug-second-rejection-revives-old-stray-clock.md) required another partition with the same clock.

**Fix.** The restore point decides, as described there.

**Cost.** None.

**Test.** `JobPreparerTest.trustsOldClockOfOnlyPartitionWhoseRecordWasRejected`.
