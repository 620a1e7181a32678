# The direct writer never published over a slow link

**Found by** the independent test of outputs.

**Symptom.** At 2 Mbit/s, a checkpoint of 8 MB was never published, while the link carried 34 MiB of repeated batches in 150 s.

**Cause.** Eight connections sent batches of up to 768 KiB, and each request had 10 s including its transmission. All expired partly sent, and were repeated unchanged.

**Fix.** `BatchSizeLimit` lowers the batch size to a quarter after a request that took more than 5 s, down to 16 KiB, and doubles it after one that took less than 1 s. It outlives the session, because a batch that was sent cannot be split.
A timeout from the last byte sent was not built: the socket's buffer hides the link's progress from the client.

**Cost.** The first large checkpoint over such a link may lose one attempt. After a silent broker, a few batches are smaller than they need be.

**Test.** `WriteLimitTest.sendsSmallerBatchesInNextSessionAfterTimeout`.
