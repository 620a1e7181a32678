# A second record that a range rejects halted the job at the correct first record

**Found by** the independent test of the meter job and input formats.

**How it showed.** A partition's second record had a `received_at` in 2000, which `--on-clock-jump FROM..TO=reject` covered. The job halted and offered to reject the first record. 6e56040 finishes.

**Cause.** The first record was compared with the next before the decisions on ranges were applied. `weir verify` had the same order.

**Fix.** Both compare the first record only with a record that no decision rejects.

**Cost.** None.

**Test.** `comparesFirstRecordWithNextThatNoRangeRejects` in `ClockGuardTest` and `ClockModelTest`.
