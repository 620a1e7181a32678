# With empty caches, a frozen store server stops checkpoints

**Found by** the developers, [on 200 workers](test-scale.md).

**How it showed.** One checkpoint waited for the whole freeze, four times out of four.

**Cause.** Unknown: either MinIO or the client waits.

**Open, and not reproduced** in two attempts. The second froze one of four MinIO servers and emptied the disks of both workers. Both jobs had published three times 22 s after the workers returned,
with the server still frozen, and their output was right. The jobs were only seconds old, so they had little to read. A worker took 40 s to start during the freeze, which was not investigated.

**Test.** None.
