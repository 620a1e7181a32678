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
