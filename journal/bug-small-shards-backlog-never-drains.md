# A backlog for hundreds of partitions did not drain over a very slow link

**Found by** the independent test of the slow link fix.

**How it showed.** A job published 50 KB/s to 256 partitions at 1 Mbit/s. Its lag was 155 s at 240 s after one broker pause of 60 s. With 8 partitions it was 6 s at 120 s. The rows were exact.

**Cause.** A request timed out while its bytes were still being delivered. Earlier fixes made requests smaller after that, and shard groups [only in a repeated transaction](bug-small-shards-slow-link-livelock.md). Each large checkpoint therefore lost its first attempt, and that delay made the next one as large.

**Fix.** A request times out only after 10 s without progress in either direction. [Responses](bug-reader-slow-link-livelock.md) already had that rule. For a produce request older than 1 s, `SendQueueMonitor` reads the socket's unacknowledged bytes from `/proc/net/tcp` each second, and a change restarts the timeout.
The lag was then 9 s at 59 s after the pause, and no attempt was lost. The cases with [64 partitions](bug-slow-link-livelock-with-many-partitions.md) and [compressible rows](bug-compressible-rows-restore-slow-link-livelock.md) also publish in their first attempt.

**Rejected.** An adaptive limit for groups: the connections that win the link would raise it, as they did the batch size limit.

**Cost.** A sample took about 12 ms. A link that fails during a slow transmission is noticed up to one sample later.

**Not tested.** A slow link behind a proxy that buffers whole requests. It hides the progress, so only `BatchSizeLimit` applies there, as before.

**Test.** `SlowLinkOutputTest.directWriterPublishesInFirstAttemptWhileRequestIsTransmitted` and `expiresRequestWhoseTransmissionHasStalled`.
`system-tests/known-issues/kafka/small-shards-backlog-never-drains/verify` drains a backlog to 256 partitions over a shared link, and allows no aborted transaction.
