# After the allowed delay was raised, a backlog was replayed at a quarter of the rate

**Found by** the independent test of [the fix that compared clocks](bug-allowed-delay-pauses-other-source.md), which caused it.

**How it showed.** After an upgrade from an allowed delay of 1 minute to 1 day, 16 partitions replayed 2,555 records/s instead of 11,575.

**Cause.** A replay's limit grows with the watermark, which the raised delay holds. So the limit on the clocks stayed at 1 s, and the partitions were read in turns.

**Fix.** A partition [must also lead in its watermark](bug-early-record-pauses-source.md) to be paused. The limit of another source grows with the pace's clock.

**Cost.** As in 6e56040, a partition is not paused while a raised delay holds its watermark at the pace.

**Test.** `PartitionCursorTest.replayLimitGrowsAfterAnAllowedDelayWasRaised`.
