# A job of 6e56040 that had rejected the only record of an added partition could not be resumed

**Found by** the independent test of the input fixes.

**How it showed.** The upgrade refused the saved `1:0=reject`. Another job halted at the valid first record of an added partition.

**Cause.** The [inference of a first record](bug-old-checkpoint-hides-stray-first-record.md) assumed that it had started the clock. An added partition gets its clock when it joins.

**Fix.** No first record is inferred at a clock that leads the lowest clock of the partitions that are further on by at most `--max-clock-jump`, or at an offset that was [rejected when it was read](bug-second-rejection-revives-old-stray-clock.md).

**Cost.** A saved first record within that lead is trusted, as 6e56040 trusted it.

**Test.** `JobPreparerTest.trustsOldClockOfAddedPartition`.
