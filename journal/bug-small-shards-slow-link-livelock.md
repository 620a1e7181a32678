# A checkpoint for hundreds of partitions was not published over a very slow link

**Found by** the independent test of the latest connector and upgrade fixes.

**How it showed.** At 1 Mbit/s, 3 MB for 256 partitions were unpublished after 5 attempts.

**Cause.** `BatchSizeLimit` bounded each batch, but a request has one for each partition of its group, up to 256 KiB. Eight such requests at once outlasted their timeout in each attempt.

**Fix.** While the [limit is held at its minimum](bug-slow-link-livelock-with-many-partitions.md), it also bounds a group, on each worker whose write has failed. The second attempt now publishes that checkpoint, after 81 s.
A limit that is only lowered does not bound a group: the batches of small shards never raise it, so one pause of a broker would slow all later commits.

**Cost.** The repeated transaction has groups of at most 16 KiB, so up to one request for each partition. The next one has large groups again, so each such checkpoint may lose an attempt.

**Test.** `WriteLimitTest.limitsShardGroupsOnlyInRepetitionOfFailedTransaction`.
