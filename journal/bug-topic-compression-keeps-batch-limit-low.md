# A topic's own compression kept the batch size limit low

**Found by** the independent test of the latest connector and upgrade fixes.

**How it showed.** With `compression.type=lz4`, each checkpoint took 455 batches instead of 15 after one pause of the broker. No release had it.

**Cause.** For such a topic, the lowered limit also bounded the uncompressed size, so [no batch reached it](bug-batch-limit-stays-at-minimum.md).

**Fix.** Only the topic's limit bounds the uncompressed size.

**Cost.** None.

**Test.** `ChunkFormatTest.fillsSizeLimitInCompressedBytes`.
