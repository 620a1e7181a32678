# The verifier

## Problem

`weir verify` must check every commit record of runs with 256 million records, 30 million meters, or 2 billion aged windows, and must
share no code with the job.

## Decisions

| Question | Rejected | Chosen |
| --- | --- | --- |
| How to compare rows | Keeping them: a 5-minute run has about 60 million | Sums of 64-bit row hashes for each commit, stream and one of 64 buckets. After a mismatch, a second scan lists the rows of one bucket |
| Revision 0 belongs to the first commit whose job watermark passes the window, which depends on all partitions | A first scan of the input for the watermarks | The hash is filed under the window's end, and assigned to a commit when all partitions are known. One scan suffices |
| How to shard | By meter: each shard would read everything, and none could check an alarm, which needs all of a feeder's meters | By input partition and output split. Shards write digests, and `--merge` adds them up and evaluates the alarms |
| Aged state | Replaying the history through the model | Windows and totals are recomputed from the seed when a reading first touches them. A feeder's alarm state comes from walking back to the last minute that was above the limit or at most 90% of it |

The `generate://` input ends with a heartbeat that closes every window. Without it, the model would need the history's open windows,
minutes and timers as well.

The model does not cover a meter that changes its partition, because the contract leaves the order open. `MeterFunctionTest` covers it.
