# A custom source with a slow `discoverPartitions` publishes once for each call

**Found by** the independent test of [the check for added partitions](bug-recovery-misses-added-partition.md), of which it is a cost.

**How it showed.** A healthy source took 8 s for each call. At an interval of 500 ms, the job published 4 times in 35 s, and 69 times with 6e56040.

**Cause.** A saved watermark needs a passed check that began at most 7 s before it advanced, and a worker runs one check of a source at a time.

**Open.** A call may have listed the partitions at any time since it began. With calls of 8 s that do not overlap, output must therefore wait, or an added partition joins later than the promised 7 s. None of these was implemented:

- Adding the call's duration to the 7 s makes more of an added partition's records late. A pause or outage during the call would bring the earlier bug back.
- Overlapping calls multiply the load on a server that is already slow, and delay output further if the source serializes them.
- Undoing the check drops on-time records after a fault, which is worse than the delay.

The check must now begin after the advance, and one checkpoint is in flight at a time. So overlapping calls would not help either: a row that depends on the watermark cannot appear sooner than one call after its record.
Only the other rows could, if the job's watermark trailed the checks. A new partition would then have to join at that watermark, which the manifest does not keep for a source. That was not built.

**Test.** `stores/slow-partition-discovery-delays-output` in `system-tests/known-issues`.
