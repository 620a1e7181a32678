# After one timeout, the direct writer sent tiny batches for good

**Found by** the independent test of the connector fixes. No release had it.

**How it showed.** After a broker's pause of 11 s, each checkpoint of compressible rows took 455 requests instead of 4.

**Cause.** The [batch size limit](bug-kafka-direct-writer-slow-link-livelock.md) rose only if the compressed batch had a quarter of it, but a small batch is filled by its uncompressed size.

**Fix.** Under a lowered limit, the builder flushes its compressor, and goes on until the compressed batch is half full.

**Failed attempt.** A limit in uncompressed bytes [brought the livelock back](bug-compressible-rows-restore-slow-link-livelock.md).

**Rejected.** Raising it after every fast request: the concurrent small requests of a slow link would raise it to the maximum at once.

**Cost.** After a timeout, the limit does not rise while every request takes more than 1 s.

**Tests.** `WriteLimitTest.returnsToLargeBatchesOfCompressibleRowsAfterTimeout` and `ChunkFormatTest.fillsSizeLimitInCompressedBytes`.
