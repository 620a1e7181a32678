# State: the requests and bytes of a checkpoint

See `state-layout.md` for the machine. Its load average was 10 to 120 here.

## Requests

At 512 tasks on 204 workers, a checkpoint took 3,300 writes for 100 MB (`scale.md`). Each task of the meter job has two stores. Each store
wrote a table for its keys, its timers and its late readings, one after the other, and then a root. Each worker added its staged output.

| Option | Writes at that scale | In sequence | Verdict |
| --- | --- | --- | --- |
| As it was | 3,300 | Up to 5 | |
| One object for each store | 1,230, calculated | 1 | Needs no coordination, but keeps most of the cost |
| Roots in the manifest | 2,300, calculated | Up to 4 | State would pass through the leader |
| **One bundle for each worker and keyed stage** | 612, calculated | 1 | Chosen |
| One object for each worker, with the output | 204, calculated | 1 | Nothing could be stored until the last stage has aligned, and a small table would keep published output alive |

A store's part of a bundle is valid at any offset of any object: its root locates the small tables relative to itself. So the name of the
bundle can change from try to try, and the store learns it afterwards. The price is that new runs join a compaction one checkpoint later.
Only a run that is one small table is bundled. The last table of a large run could keep its bundle for the whole retention.

Measured with the same tasks and keys for each worker: 8 one-core workers, 20 tasks, 117,000 meters, and 100 ms added to each request. One run each.

| | `bd234ab` | Bundles |
| --- | --- | --- |
| Writes in a checkpoint, compaction and manifest included | 162 | 28 |
| From the last snapshot to the acknowledgement, ms | 464 to 528 | 157 to 276 |

## A new name for each try

Multi-node MinIO twice answered 404 for a confirmed object whose name a retry had written again: once after a server was silent, and once
after a mere stall, with the setting that had avoided the first case. So no name is written twice any more.

| Object | Problem | Solution |
| --- | --- | --- |
| Tables, bundles, output, manifests | The S3 adapter retried by itself, with growing timeouts and another endpoint | It still does, but takes a name from the caller for each try and returns the confirmed one |
| Compaction output | Names are reserved before they are written | A reserved name covers its later tries. Reserving spare names would have limited the tries |
| A copied savepoint | Roots contain the tables' names | The roots are written anew |
| Jars and definitions | The name is the content's hash, and is compared | Copies below `NAME-copies/`. A read costs one more listing, once for each process |

The simulator's store fails a seed on any second write. It detects both new mutations, in seeds 11 and 372.

## Bytes

Packing rewrites 16 windows at once, in all tasks after the same checkpoint: 650 MB by arithmetic, against 130 MB of changes.

| Option | Why not |
| --- | --- |
| No packing | 1.7 million objects at 512 tasks |
| A token bucket in each store | The stores fill their buckets at the same rate, and would still all spend them in one checkpoint |
| Each store writes only its own share in each checkpoint | At 512 tasks that makes tables of 200 KB, and 650,000 objects |
| **Steps, with turns by key group** | Chosen. It needs no message: the checkpoint number and the key groups determine the turn |

A step writes a key range and keeps no buffer, so a waiting compaction costs no memory. When a function changes little, tables have 16 MiB
instead of 32. A minimum of 8 MiB doubled the objects again in `StoreCostTest`, whose limit had to rise for 16 MiB too.

A wrong guess: half of the spare bytes of the latest checkpoint seemed margin enough. In `benchmarks/state/uploads` a window close with
365 MB of changes permitted 166 MB of packing, which counted towards the next checkpoint with 128 MB: a ratio of 1.75. The budget now
follows the smallest of the last four checkpoints.

`benchmarks/state/uploads` at `92d2756`: 3 million meters, 200,000 events/s, 89 checkpoints with 20 window closes and one packing. All output was verified.

| State | Ordinary checkpoint, MB uploaded | Ratio of the whole run | Highest ratio of one checkpoint |
| --- | --- | --- | --- |
| 3 GB (`WINDOWS=70`) | 60 to 85 | 0.53 | 1.28 |
| 30 GB (`WINDOWS=750`) | 62 to 82 | 0.52 | 1.12 |

An ordinary checkpoint changed about 130 to 160 MB. The first try at 30 GB was stopped when the shared machine ran short of memory.
The second used a directory as the store, hard links for the savepoint's copy, and a disk cache of 1 GiB a worker; those two patches are not in the tree.
