# A backlog for hundreds of partitions does not drain over a very slow link

**Found by** the independent test of the slow link fix.

**How it showed.** A job published 50 KB/s to 256 partitions at 1 Mbit/s. Its lag was 155 s at 240 s after one broker pause of 60 s. With 8 partitions it was 6 s at 120 s. The rows were exact.

**Cause.** Shard groups are [small only in a repeated transaction](bug-small-shards-slow-link-livelock.md). Each large checkpoint therefore loses its first attempt, and that delay makes the next one as large.

**Open.** No fix was tried. Groups need a limit of their own, which fast responses raise by the size of the whole request.

**Test.** `kafka/small-shards-backlog-never-drains` in `system-tests/known-issues`. It starts with the backlog instead of a pause.
