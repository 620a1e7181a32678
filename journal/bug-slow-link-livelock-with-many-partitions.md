# The livelock on a slow link remained for larger checkpoints

**Found by** the independent test of the latest connector and upgrade fixes.

**How it showed.** At 2 Mbit/s, 12 MB for 64 partitions were not published in up to six attempts.

**Cause.** The connections that won the link got fast responses and raised the [shared limit](bug-kafka-direct-writer-slow-link-livelock.md), so each attempt had large batches again.

**Fix.** When a write gives up after a timeout, the limit stays at its minimum in that transaction and the next. [Very many partitions](bug-small-shards-slow-link-livelock.md) needed a further fix.

**Cost.** The repeated transaction uses batches of at most 16 KiB.

**Test.** `BatchSizeLimitTest.staysAtMinimumUntilTheRepeatedTransactionHasEnded`, which also replaces a deleted test of concurrent responses.
