# A job's heap is declared

**Problem.** After [one `OutOfMemoryError`](bug-high-parallelism-ends-worker.md), the leader estimated each task's heap from the manifest, and packed the estimates onto the workers at every tick.
The plan depended on the worker count, on each worker's health and on whether the manifest had been read. It caused about 22 bugs, and nine were open.

**Rule.** Each active job reserves `--job-memory` on every worker, and at least 256 KiB for each unit of `--parallelism / --min-workers`.
A worker runs a job if that reservation and all earlier ones fit into half of its heap. A command whose reservation fits on too few workers is refused.

A reservation is a function of the job's settings alone, so a loss, an exclusion or a new worker changes none. A new or larger one is the last in the order, so it takes no worker from another job.

| Option | Why not |
| --- | --- |
| One JVM for each job | It enforces the limit, but needs a supervisor, and links, state memory and a disk cache for each job. Each upgrade would compile from cold |
| Only `--job-memory` | `weir rescale --parallelism 2048` would again end a worker of 128 MiB, with all its jobs |
| A reservation that depends on the present worker count | The loss of a worker would raise it on the others, which was the planner's main fault |
| Skip a job that does not fit, and admit a later, smaller one | The end of a third job could let the skipped one in, which displaces the later one |
| Reserve only on the workers that have tasks | It packs more jobs of low parallelism, but a recovery may then find no heap |

**The constants.** One task of each stage took 75 to 100 KB with one keyed function, and 170 to 200 KB with three, at parallelisms of 1,024 to 4,096 ([measurements](bug-high-parallelism-ends-worker.md)).
Half of the heap, where the planner allowed five sixths, leaves room for the load and for the tasks of a cancelled attempt. At 128 MiB the highest parallelism falls from about 1,500 to 244, which finishes the input that exhausted the heap at 1,500.

**Parameter tables.** Their limit follows from a worker's whole heap, and the leader does not know their size. A worker that reports that limit, in a preload or a restore, gets no tasks of that version, and neither does a smaller one.
The job used to halt there. Relying on the preloads alone fails at a change of leader, which deploys before they end.

**Buffers shrink.** The limits of staged output and of the table cache, which are 54% of the divided heap, fall by what the worker's jobs declare above the default, to at least an eighth.
Kafka's buffers stay, because their size decides which batches can be read. A job that retained 60 MiB of 128 MiB finished in 17 s instead of 44 s, in one run each on a loaded machine; the earlier code did not run out of heap there.

**Cost.** A job that declares much has smaller checkpoints. Nothing enforces a reservation (`limits/job-exceeds-declared-heap`), and no way to do so in one JVM was built:
HotSpot counts allocations by thread, and not what is retained; a job's arrays and collections belong to no class loader; and [a halt at low free heap](bug-broadcast-table-fills-heap.md) hit the wrong job.
Jobs of earlier revisions reserve nothing until their next resume, upgrade or rescale, so that all of them continue.

**Tests.** `HeapReservationTest` in the simulator; `JobMemoryTest` and `ParameterLimitTest` on real processes.
