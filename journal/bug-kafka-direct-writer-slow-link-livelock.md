# The direct writer never published over a slow link

**Found by** the independent test of outputs.

**Symptom.** At 2 Mbit/s, a checkpoint of 8 MB was never published, while the link carried 34 MiB of repeated batches in 150 s.

**Cause.** Eight connections sent batches of up to 768 KiB, and each request had 10 s including its transmission. All expired partly sent, and were repeated unchanged.

**Fix.** `BatchSizeLimit` lowers the batch size to 16 KiB after a timeout, and to a quarter after a response that took more than 5 s. It doubles it after one that took less than 1 s and had a quarter of it. The limit outlives the session, because a batch that was sent cannot be split.
The first attempt lowered it only to a quarter after a timeout, so up to three attempts could be lost; the case then missed its 150 s in one of ten runs, and the cause of that run was not established. Rows above the limit also kept it from rising.
A timeout from the last byte delivered [came later](bug-small-shards-backlog-never-drains.md).

**Cost.** The first large checkpoint over such a link may lose one attempt. After a silent broker, a few batches are smaller than they need be.

**Test.** `WriteLimitTest.sendsSmallerBatchesInNextSessionAfterTimeout` and `BatchSizeLimitTest`.
