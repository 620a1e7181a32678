# Reference tables

## Problem

A rating job had to join readings with two tables through `applyTwoInputFunction`, whose inputs have no order. Of 1 million meters on a free tariff,
906,642 were charged, and 853,583 on a rerun. There were no deletes and no broadcast.

## When a change takes effect

These options were compared on paper; only the last was built.

| Option | Why not |
| --- | --- |
| Join by event time | The table would need a watermark, and an idle table would stop the job |
| Alternate checkpoints for tables and for streams | With 30 million meters some contract changes in every interval, so streams would run half of the time |
| Buffer changes at the task, and apply them at the barrier | A new phase in `KeyedTask` that delays the barrier, and that must wait for remote reads |
| Keep the old and the new row in state | A deleted key gets no more records, so nothing would remove its entry |
| **Write at once, and serve the replaced row from the heap until the barrier** | Chosen. The snapshot is the table at the checkpoint's offsets, and the barrier does no work. The heap use is bounded by the existing intake gate |

Read-only callbacks run after their barrier, between the next checkpoint's changes, so the replaced rows of two checkpoints are kept.
The first simulator scenario did not notice when that was removed (0 of 3,000 seeds), because its tables changed in at most 40 bursts. With up to 1,500 bursts, seed 1728 did.

## Loading

The first idea was a saved flag "loaded" for each table. It needs cases for a failure during the load, an added table, an added partition and a long stop.
One rule covers them all: each attempt reads its tables to their ends, and the streams start at the next barrier. It costs one report, one command, and one checkpoint in each recovery.
That checkpoint need not be saved before the streams start. Streams also hold their watermarks during the load, since an upgrade that lowers the allowed delay would otherwise fire timers against half a table.

## Broadcast

| Option | Why not |
| --- | --- |
| Rows in the manifest, sent with `Deploy` and `Trigger` | The leader would send 200 MB for a table of 1 MB and 200 workers |
| Each worker reads the topic up to agreed offsets | Compaction can remove a record below those offsets for one above them |
| A copy in each task's state, as in Flink | Memory and traffic grow with the tasks, and state is divided by key groups, not by tasks |
| An object of its own | The collector, savepoint copies and shares would all have to learn about it |
| **Two ordinary keyed stages** | Chosen. One holds the rows under one key, and one writes a versioned map on each worker. Their barriers give the order, so no task waits in a new way |

The price is two more hops for each barrier, and that one task sends the table to all workers at each start. Neither was measured on a large cluster.

## Cases without a right answer

- A key with rows in two partitions has no order. "The higher partition wins" is deterministic, but silently ignores updates after a topic is repartitioned. The job halts instead.
- A row record that gains a component could be read from saved state, as other state can. The component would be 0 although the topic has a value, and a rerun would differ. The upgrade is refused until the table is renamed, which reloads it.
- `007` and `7` are one `long` but two keys for compaction, so only one spelling is valid.

## Results

The example was copied into the Maven project of `docs/writing-jobs.md`, and built against the release archive. A compacted topic had 2.12 million contract records: 1,000,000 meters that
moved to a free tariff, 100,000 that pay and 10,000 deleted ones. Each meter had four readings. Times are single runs on a busy machine, with the JVM's start.

| Run | Free meters charged | Sum of charges | Totals that differ from a model | Unrated readings | Time |
| --- | --- | --- | --- | --- | --- |
| `weir run`, 4 tasks | 0 | 30,060,000,000 | 0 | 40,000 | 13.5 s |
| The rerun, 3 tasks | 0 | 30,060,000,000 | 0 | 40,000 | 8.5 s |
| 3 workers and 6 tasks; one killed during the load, and one during the stream | 0 | 30,060,000,000 | 0 | 40,000 | |

After the example's prices and charges became `BigDecimal`, the check was repeated at a42cfca in the same way, with prices of 0.4213 and 0.1807 a kWh and a model in exact decimals.
By the rerun, the broker had compacted the contracts to 1,164,064 records.

| Run | Free meters charged | Sum of charges | Totals that differ from a model | Unrated readings | Time |
| --- | --- | --- | --- | --- | --- |
| `weir run`, 4 tasks | 0 | 60,079.1904801 | 0 | 40,000 | 6.0 s |
| The rerun, 3 tasks | 0 | 60,079.1904801 | 0 | 40,000 | 6.3 s |
| 3 workers and 6 tasks; one killed after 54% of the contracts were published, and one after 18% of the readings | 0 | 60,079.1904801 | 0 | 40,000 | |

No documented step failed, but the docs had no command for tables in Kafka. They have one now.

A job without tables runs no new code for each record. Its tasks check one or two fields in each step.

## Not done

Only keyed functions can read a table.
