# Change streams

## Problem

A port of three Kafka Streams examples needed 16 to 44 lines of keyed function each, and none worked on a compacted topic or with real deletes.
A hand-written foreign-key join left stale rows, because two tasks wrote one upsert key: 17 of 20 rows in one run.

**Rule.** At each checkpoint, the visible rows equal the query over the latest input rows at the committed offsets.
One invariant gives it: one task emits all changes of a key. Aligned barriers do the rest, so the operators are ordinary keyed functions.

## What a change carries

These were compared on paper.

| Option | Verdict |
| --- | --- |
| The old and the new row | Saves a stage for each regrouping. But the retraction is computed anew, so an upgrade that changes a filter or a getter leaves a remainder in a sum for ever. Debezium has no old row by default |
| Rows with weights of +1 and -1 | Needs no order, but each operator then holds several rows of a key between barriers, and it has the same flaw |
| Only the net change, at each barrier, in every stage | Needs no order either. All work would happen during the barrier, where no back pressure reaches the sources |
| **The new row or a delete; each operator stores what it must retract** | Chosen. Only groups, changed foreign rows and outputs wait for the barrier |

## A foreign key that changes

The results of the old and the new foreign key come from different tasks. The router numbers each key's routes, and a last stage drops a result of an earlier route.
Kafka Streams compares a hash of the left row instead, which needs the left table in the last stage. Both numbers are deleted at a barrier, when nothing is in flight, so a deleted row leaves no state there.

A changed foreign row visits its referrers in a checkpoint callback, so once for any number of changes. Spreading that over checkpoints would break the rule.

## Compaction

A table deletes lazily: a lookup compares generations. A change stream must emit each delete, and no function can visit all keys of a task.

| Option | Verdict |
| --- | --- |
| Halt at a gap | Every first load of a compacted topic has gaps, and can itself be overtaken |
| The scan of saved keys | It starts only with a deployment, and spans checkpoints |
| **Key the first stage by 16,384 buckets, each with a map** | Chosen. The end of a reread sends one record to each bucket |

Between a gap and the end of its reread, the rule cannot hold: the log no longer says what the rows were at those offsets. Withholding output would not help, since the sink would show older rows
beside newer offsets. Those commit records say `"complete": false` instead, which needed manifest version 8.

The first plan was to mark the source as a table. A job of only tables ends at once, and tables may be removed or renamed in an upgrade, so each such rule would have needed an exception.
The source is a stream that has a table's reader.

## Cases without a right answer

- A key in two partitions halts the job, as in a table.
- A Debezium truncation has no key, so it has no order among other partitions. It halts the job, and is no invalid record, which a job could ignore.
- An operator that an upgrade adds would lack the earlier rows, and an erased key would later be retracted from a group that lacks it. Both are refused.
- A sum has 128 bits between barriers. With `Math.addExact`, the order of arrival would decide whether a job halts.

## Results

`weir run order-view --bounded --parallelism 4 --state-memory 2g` read Kafka and wrote PostgreSQL, with a heap of 2 GiB and `-XX:ActiveProcessorCount=4`. The input was a snapshot of orders, as many updates and deletes
with new, skewed foreign keys, and a tenth as many changes of customers. The machine had 32 cores and a load of 30 to 41, so these are upper bounds. Times include the JVM's start, and not the servers' CPU.

| Changes | Rows | Seconds, three runs | CPU-seconds | Tables of the third run |
| --- | --- | --- | --- | --- |
| 440,000 | 187,478 | 9.4, 7.1, 7.3 | 29.9, 24.5, 24.3 | Equal a model |
| 4,400,000 | 1,873,149 | 44.4, 41.7, 43.5 | 108.6, 108.1, 103.0 | Equal a model |

That is about 20 microseconds of CPU for each further change, which passes up to eight keyed functions. It was not compared with Flink.

**The maximum is the largest cost:** 39% of the samples in the first version, against 8% for reading files and 4% for Debezium's fields. Each access to the sorted map copies and indexes every page on its path.
These single runs read files:

| The counts of a maximum's inputs | 4.4 million changes, mostly distinct inputs | A million referrers, ten for each input |
| --- | --- | --- |
| In the sorted map: two descents for each input | 108 CPU-s | 60 CPU-s |
| **In a hash map; a descent only for a new or last one** | 114 CPU-s | 49 CPU-s |

The expected gain for distinct inputs did not appear, and their state is larger. The hash map stays because prices and quantities repeat. One descent that reads and writes would help both cases.

**One foreign row with a million referrers.** One change moved them all to another group, and the output was exact. The lag was 6.6 s at the last status before that checkpoint with the first version, and 2.9 s with the second.
When that row changes in every checkpoint, each rewrites all its referrers, and checkpoints took 6 to 10 s with the first version. With `--state-memory 64m` they took about 30 s, and the run was ended after 280 s.
The keys that wait for an output's callback must fit into the state memory, or the job halts.

**State beyond memory is slow.** With `--state-memory 16m`, the 440,000 changes were exact, but took 74 s. Each stage has its own copy of a key, so one change can miss the memory in all of them.
With 64 MiB and the million referrers, 39% of the samples were below `TieredStore.needsCheckpoint`.

## Not done

- The referrers and the inputs of a minimum are not prefetched, so a read from the snapshot store blocks their task.
- A stage that follows another with the same key still has its own shuffle and state.
- An upgrade cannot fill a new operator from the saved rows, and no fixture has the state of a change stream.
- The Debezium events in the tests follow its documentation. A separate run with Debezium 3.2.2 showed that integer arrays, UUID arrays and hstores have placeholders of their own,
  which the first version wrote as values. A connector with another `unavailable.value.placeholder` is still not recognized.
