# One lost connection made the consumer reader report compacted input

**Found by** the independent test of the connectors. Also in `6e56040`.

**How it showed.** With `--kafka-reader consumer` and transactional input, a closed connection halted the job with `compaction has removed records`. The offset was a commit marker.

**Cause.** `GapVerifier` cleared its list of markers before each fetch, but kept the start of the range that the list described. If the fetch failed, the retry took an earlier marker for a gap.

**Fix.** The range is emptied together with the list.

**Cost.** The retry fetches the earlier markers again.

**Test.** `GapVerifierTest`.
