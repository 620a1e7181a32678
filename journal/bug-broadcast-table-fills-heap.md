# A broadcast table below its limit ended the process

**Found by** the independent test of files.

**How it showed.** 25,000 rows of 48 decimals are below the default `maxBytes`. With 128 MiB of heap, their load ended in `OutOfMemoryError`. So did any table above the heap with a raised `maxBytes`.

**Cause.** The limit counts encoded bytes, but `BroadcastReplica` held decoded objects, of at least 64 bytes each. Nothing related a table to the heap.

**Fix.** Rows are held decoded only within a share of `HeapBudget`, and otherwise encoded. `ReplicaMemory` halts the job if a table has an eighth of the heap, and less than an eighth is free after a full collection.

**Considered.** A halt at an estimated size would refuse jobs that run. Soft references to decoded rows would fill the heap between full collections.

**Cost.** Each read of an encoded row decodes it, also in `forEachRow`. That was not measured.

**Test.** `BroadcastHeapTest`.
