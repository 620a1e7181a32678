# The cost of a rollback, and of a start from a savepoint

## Rollback

With 512 tasks on 200 workers, a rollback took 1.2 to 1.5 s at `4bcc293`, although 199 workers had all their tables on disk. Each keyed task read its root and its nested root from the store,
one after the other, and each source task opened a connection to the first bootstrap server for the topic's metadata (kafka-reader.md).

- `RootCache` keeps the parsed roots of the latest checkpoints, with their cached indexes.
- `TreeLoader` reads a missing table whole, together with its neighbors in the object, up to 32 at a time, and keeps it on disk. Before, a table took two serial requests, four ran ahead,
  the consumer repeated any that had not ended, and the refill downloaded the table again.

One task after 40 checkpoints, each of which changed a fifteenth of its rows; every row has a timer. The store was in memory, with 50 ms added to each read, and the machine was loaded.

| | `4bcc293` | Now |
| --- | --- | --- |
| 6,000 rows, same worker: reads; ms | 1; 104, 75, 72 | 0; 120, 32, 19 |
| 6,000 rows, empty disk: reads; ms | 29; 496 | 12; 167 |
| 940,000 rows, same worker: reads; ms | 1; 1,557, 1,674, 2,428 | 0; 1,685, 1,865, 1,615 |
| 940,000 rows, empty disk: reads; ms | 36; 2,474 | 15; 1,987 |

On 204 one-core machines, all tasks ran again 0.39 s after a worker was declared lost (one run at `cc64c34`, which also has the new exchange).

## From the decision to the first publications

**Problem.** Through the silent loss of a worker, the lag was 3.5 to 4.0 s on one machine (target 3), and 13.1 s at 2 million events/s on 8 workers (target 12). No log said where the time went.
`RecoveryTrace` now logs one line for each recovery. The first such line, with 3 million meters on 4 workers and 8 vCPUs:

| Phase | ms | Cause |
| --- | --- | --- |
| The saved checkpoint's age at the decision | 2,222 | The interval, the lost checkpoint and the detection |
| Epoch write and deployment | 21 | |
| Restore | 862 | CPU. Beside it, sources opened in 74 ms, the sink was fenced in 456 ms, and 52 reads of 18 MB took 550 ms |
| First checkpoint, until saved | 282 | |
| Its publication | 317 | A cold publisher, new connections, and CPU that the replay uses |

A survivor's profile had 770 ms of loading, up to 500 ms of C2 and 280 ms of S3 requests. In a process that is 25 s old, one request costs 5 ms of CPU.

### The restore

Five tasks of 187,500 rows and as many timers roll back at once from local files, on 2 vCPUs, in a new JVM with the launcher's options. The machine was loaded, and the four variants ran at once.

| | First restore, ms | Second restore, ms |
| --- | --- | --- |
| `64835ab` | 575, 650, 651 | 508, 410, 406 |
| Batches | 628, 641, 704 | 172, 232, 282 |
| Batches and rehearsals | 471, 335, 362 | 330, 281, 250 |
| The same, for one task of the five | 101, 117, 87 | 75, 244, 90 |

- **Batches** overlap the cache misses of the index, which were half of a warm restore. The first new page also shrank the reserved index, which then grew again.
  **A wrong guess** was that this would be the gain: a real restore is the first one of its process, and the interpreter and the JIT took all of it back.
- **A rehearsal** restores up to 50,000 of a worker's own rows after its 4th, 8th, 16th and later checkpoints. Each took 33 to 118 ms. Synthetic rows would leave the JIT a profile of other key lengths and
  compressions, and one rehearsal at the start would see an empty state.
- **Not built: undoing only the changed rows.** The last row bounds its gain, since it restores only the lost worker's task and takes the undo as free. The undo is not free:
  an old value is either a copy on the per-record path or a scan of the same runs, whose decoding is a fifth to a third of a load. With a core for each task it gains nothing, because the lost tasks are as large and must also download.

### The first checkpoint

The lag peaks just before one of the first publications. A first checkpoint that covers less input than arrives until the second is published only moves the peak to the second.
The old rule triggered it after a twentieth of the interval, or a third of a recent checkpoint's duration. A new leader knew no duration, so on 200 workers its first checkpoint had 0.13 s of input.
On 7 vCPUs, the worst lag was 0.3 to 0.4 s above that at the first publication in all three old runs below, and -0.1 to 0.2 s in the new ones.

The leader now sends the fraction of the backlog that the first checkpoint should cover, and triggers when each partition has read it.
Event time would need no end offsets, but it need not advance with the input's arrival.

At first the target was one checkpoint's duration, and early partitions read on. On 200 workers the first checkpoint then had 0.5 to 1.0 million rows, and took 1.1 to 2.6 s to be published, against 0.8 s for a steady one.
Its time grew by about 1.5 ms for each thousand rows, so by arithmetic the lowest peak needs 220,000 to 290,000 rows, which is about one and a half durations. That is the target now, and a partition waits there.
On one loaded machine with 8 vCPUs, the rows fell from 211,000, 198,000 and 216,000 to 81,000, 82,000 and 94,000. **No gain in lag showed there**: 3.56, 3.71 and 3.36 s without the wait, and 3.46, 3.61 and 3.81 s with it.

A checkpoint that was saved and unpublished waited for the restore, although its rows are in the store. In one run with 7.5 million meters, the sink was fenced after 0.8 s and its transaction began after 1.7 s.

### A replay that was slower than the input

On 8 four-core workers, the first checkpoint had 6,199 rows after half a second, which is one initial send window for each worker. The next 3 s replayed 3 million events, with the workers a third busy.

- The windows started at 4 KiB for each task, and grow at most fourfold in a round trip. They now start at their size in the previous attempt. **That was not measured by itself.**
- Each watermark makes a task wait for all of its remote reads, and the lost worker's tasks have such reads for every late reading. **A failed attempt** skipped a watermark that fires no timer while records wait.
  With 2% dirty and 0.1% late readings and a loss 10 s after a close, the first alignment took 1,474, 1,839 and 1,002 ms instead of 274, 206 and 440. The worst lag was 7.4, 6.0 and 5.4 s instead of 4.6, 4.1 and 3.8.
  The presumed cause is that the wait also limits how many lookups read one table's index at once. The skip was removed, and those reads remain a bottleneck.

### Together

`bin/benchmark failure --cores N --fault stop --warmup 10s --fault-after 20s --duration 28s --worker-memory 4g -- --parallelism 16 --checkpoint-interval 1s`, alternately, with both sizes at once on an idle machine. All output was verified.
The host withheld 93, 25 and 2 vCPU-seconds from the old runs, and 42, 0 and 3 from the new ones.

| | vCPUs | `64835ab` | `e5c9a05` |
| --- | --- | --- | --- |
| Worst lag, s | 16 | 3.12, 3.21, 3.01 | 3.51, 2.92, 2.82 |
| Decision until all tasks run, ms | 16 | 526, 472, 385 | 512, 334, 317 |
| Worst lag, s | 7 | 4.21, 4.04, 3.72 | 4.02, 3.23, 3.11 |
| Decision until all tasks run, ms | 7 | 933, 981, 897 | 857, 655, 517 |

**The floor** at a 1 s interval is 2.2 to 2.3 s before the decision, about 0.1 s to load one task, and a steady checkpoint's 0.2 s: 2.5 to 2.6 s. What remains above it is the lost tasks' 25 cold requests each,
and a first publication on new connections.

On 200 one-core workers, the median worker restored in 40 to 155 ms. The slowest took 0.4 to 1.2 s, nearly all of it in 19 to 64 reads of less than 1 MB in total, at 11 to 24 ms each.
That is one request for each checkpoint in the delta chain, so fewer or cheaper requests are the next gain there.

**Not built: keeping connections to brokers.** Sources open in 30 to 80 ms (at most 0.2 s on 200 workers) and the sink is fenced in 0.2 to 0.9 s. Both overlap the restore or the first checkpoint.

### A silent broker

Each of three brokers, which are also the controllers and have the settings of docs/kafka-output.md, was frozen for 14 s under 40,000 events/s at a 1 s interval. The output was verified.

| Fenced after, s | Next publication after that, s | Worst lag, s |
| --- | --- | --- |
| 2.8, 6.0, 4.6 | 1.5, 1.7, 1.3 | 5.4, 8.8, 7.1 |
| 4.7, 2.8, 6.4 | 1.8, 1.4, 1.4 | Unknown; the lag meter kept asking the frozen leader (true-lag.md) |

The engine needed no change. A first try used the benchmark's own brokers, whose topics have one replica, so it only measured the freeze.

## Start from a savepoint

Copying 30 GB took 3 minutes on eight MinIO servers, and refilling the workers' disks under the new names took longer. The new job now references the old job's objects, and uses their local files.

| Who keeps the objects | Verdict |
| --- | --- |
| A marker in the store that the old job's collector lists | Safety would depend on the store's listings, and MinIO gives false answers during faults |
| Refusing to delete a savepoint that a job uses | The check must read all roots of a running job, whose collector deletes them sooner |
| **A share in the old job's record, removed when the new job's collector finds no reference** | Chosen (`SavepointShares`). The write is fenced like any other |

The share keeps the whole savepoint until its last object is unused, which is never more than the copy took. A job of another cluster has no record here, so its state is still copied.
