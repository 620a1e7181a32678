# One early record within the allowed delay stopped a live source

**Found by** the independent test of [the fix that compared clocks](bug-allowed-delay-pauses-other-source.md), which caused it.

**How it showed.** Orders had an allowed delay of 60 minutes, and one was 20 minutes ahead. They were joined with live payments, which always had a small backlog. No later order was read: the lag was 30.1 s after 30 s.

**Cause.** The drift limit compared only clocks.

**Fix.** The pace holds the lowest watermark and the lowest clock (`Pace`). A partition is paused only if it leads both by more than the limit.

**Cost.** A progress message has 8 more bytes, so the protocol version changes. Between two sources, either lead may exceed the limit by the difference of their allowed delays.

**Test.** `PartitionCursorTest.earlyRecordWithinTheAllowedDelayCausesNoPause`.
