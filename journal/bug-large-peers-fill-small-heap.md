# Workers with large heaps filled that of a small one

**Found by** a developer, from a lead on workers with different heaps.

**How it showed.** `datapath/large-peers-fill-small-heap`: beside four workers of 4 GiB, one of 128 MiB ended with `OutOfMemoryError` at each start.

**Cause.** A sender derived what a receiver may hold from its own heap limit. The same holds for a receiver that divides its limit among more jobs.

**Fix.** Each frame carries its sender's limit, and a worker sends within the smallest that it knows. A peer that has not answered yet counts as the smallest supported heap.
The leader could have sent the smallest heap with the deployment, but the limit also changes with each job that a worker starts or ends.

**Cost.** A few bytes for each frame. One small worker reduces the bytes in flight of its row and column. The first round trip to a peer that has sent nothing carries at most 3 MiB, divided among its senders; the effect on a recovery was not measured.

**Test.** `ExchangeTest.boundsQueuedBytesByTheReceiversHeapLimit`.
