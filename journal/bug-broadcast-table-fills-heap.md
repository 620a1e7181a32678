# A broadcast table below its limit ends the process

**Found by** the independent test of the core.

**How it showed.** 25,000 rows of 48 decimals are below the default `maxBytes`. With 128 MiB of heap, their load ended in `OutOfMemoryError`. So did any table above the heap with a raised `maxBytes`.

**Cause.** The limit counts encoded bytes, but `BroadcastReplica` holds decoded objects, of at least 64 bytes each. Nothing relates a table to the heap.

**An attempt that failed.** 10bca468 held rows encoded beyond 1/32 of the heap, and halted a job whose large table left little free heap. Its independent test found that it broke jobs that run, so it was undone:

- Look-ups in 20 wide rows gave 53,000 rows in 31 s, instead of a million in 3 s.
- It halted another job on the worker, a job under `-XX:+DisableExplicitGC`, and a table of Japanese text, which is larger when encoded.
- Several smaller tables still ended the process.

**Fix.** A replica holds each row encoded, and its decoded form through a soft reference from the first look-up on. The garbage collector thus decides when the heap is short, and a table that fits stays decoded.
What cannot be freed is counted exactly, for all tables of the job, and the job halts if that leaves under 48 MiB.
A first limit of half of the heap halted a job that ran, with 530,000 rows in 256 MiB; an independent test of the fix found that.

**Cost.** Each row's encoding, and one more decoding. A table that does not fit decoded causes frequent full collections, and an independent test found one near the heap's size 2 to 4 times slower than before.
Keeping the decoded rows during the load was tried first: the original case then took 42 s on a loaded machine.

**Test.** `BroadcastHeapTest`; the case was `files/broadcast-table-fills-heap`.
