# One pause of a broker slowed the next two commits

**Found by** the independent test of the latest connector and upgrade fixes.

**How it showed.** At a round trip of 50 ms, each took 18 s instead of 1 s. No release had it.

**Cause.** The [hold of the batch size limit](bug-slow-link-livelock-with-many-partitions.md) began at a timeout, even if the transaction then committed.

**Fix.** It begins only if a write gives up after a timeout.

**Cost.** None. A [longer pause](bug-held-limit-after-long-pause.md) needed a further fix.

**Test.** `BatchSizeLimitTest.recoversAlthoughEachRowExceedsLimit`, which the earlier change had loosened, is restored.
