# A checkpoint for hundreds of partitions is not published over a very slow link

**Found by** the independent test of the latest connector and upgrade fixes.

**How it showed.** At 1 Mbit/s, 3 MB for 256 partitions were unpublished after 5 attempts.

**Cause.** By reading: `BatchSizeLimit` bounds each batch, but a request has one for each partition of its group, up to 256 KiB.

**Open.** No fix was tried. The limit should also bound a request.

**Test.** `kafka/small-shards-slow-link-livelock` in `system-tests/known-issues`.
