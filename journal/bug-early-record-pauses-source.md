# One early record within the allowed delay stops a live source

**Found by** the independent test of the fix named below.

**Promise.** B5. S9 is met literally, and the journal of `9b3c34d3` names this cost.

**Trigger.** Orders have an allowed delay of 60 minutes, which tolerates clock skew, and one order is 20 minutes ahead. They are written and then joined with live payments (no delay), of which some partition always has unread records.

**Effect.** No later order is read: lag 30.1 s at the end of the run, with a payment lag of 1.9 s. By the code, it grows to the lead less the drift, 10 minutes.

**Cause.** `PartitionCursor.java:231-232` compares clocks only. This mirrors `allowed-delay-pauses-other-source`.

**6e56040** passes (1.0 s), as does `--control` (1.2 s).

**Open. Untried:** Send the lowest clock and the lowest watermark, and pause a partition only if it leads both by more than the limit.

**Test.** The expected failure `kafka/early-record-pauses-source`.
