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

**Not built: undoing only the changed rows.** Large state gains nothing from the above, because its time is that of inserting rows. An undo would save that CPU time on the survivors, but no wall time:
the lost worker's tasks are as large, load in parallel with the others, and must also download. It would need the old value of each changed row, which is either a copy on the per-record path or a scan of the same runs.

## Start from a savepoint

Copying 30 GB took 3 minutes on eight MinIO servers, and refilling the workers' disks under the new names took longer. The new job now references the old job's objects, and uses their local files.

| Who keeps the objects | Verdict |
| --- | --- |
| A marker in the store that the old job's collector lists | Safety would depend on the store's listings, and MinIO gives false answers during faults |
| Refusing to delete a savepoint that a job uses | The check must read all roots of a running job, whose collector deletes them sooner |
| **A share in the old job's record, removed when the new job's collector finds no reference** | Chosen (`SavepointShares`). The write is fenced like any other |

The share keeps the whole savepoint until its last object is unused, which is never more than the copy took. A job of another cluster has no record here, so its state is still copied.
