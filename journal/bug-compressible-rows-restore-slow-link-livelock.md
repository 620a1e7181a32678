# Compressible rows brought back the livelock on a slow link

**Found by** the independent test of the connector fixes. No release had it.

**How it showed.** At 2 Mbit/s, a checkpoint with compressible rows before incompressible ones was not published in 420 s.

**Cause.** The first [fix of tiny batches](bug-batch-limit-stays-at-minimum.md) adapted the limit by uncompressed sizes. Batches that were small on the wire raised it in each attempt, and the next rows timed out.

**Fix.** That fix is undone and replaced, as described there.

**Cost.** None.

**Test.** `ChunkFormatTest.fillsSizeLimitInCompressedBytes`.
