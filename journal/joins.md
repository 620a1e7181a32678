# Joins, sorting and running aggregates

**Problem.** Eleven of Nexmark's 23 queries needed a hand-written keyed function, and a deterministic one needs care with lateness, ties and cleanup.
An interval join over `MapState.forEachEntry` was quadratic.

## Decisions

| Question | Chosen | Rejected |
| --- | --- | --- |
| When is a pair emitted? | When its second record arrives, with no offset and the higher of the two watermarks | With the position of the last arrival: lateness and ties in the next operator would depend on timing. From a timer: one timer for each record, and the watermark's delay |
| How does an outer join know that a record is unmatched? | It looks into the other buffer at the record's deadline, so that buffer is kept longer by at most the interval | A flag, which rewrites an entry at its first match |
| Window and unbounded joins | The interval join, with each time mapped to its window's last, or to 0 | Operators of their own. Sliding and session joins are not built |
| Ties | Source name, partition, offset and arrival. After a keyed function the arrival is not fixed, so a hash of the encoding precedes it | One list for each tie, which is quadratic for the results of a window: all have one time and offset -1 |
| Distinct counts | Each value is a key of a separate stage, which sends increments | A set in the group's state: a hot key such as a day would stay on one task |
| Running results | They lead only to upsert streams | A stream: the rows that a new output repeats would be counted again downstream |

Two designs were wrong, and an [independent test](tests-of-changes-and-joins.md) found both. Ties stored the source's index among all sources, which an upgrade changes.
A group's end was a function, which an upgrade could postpone unseen, so that an expired key's total restarted from zero. Its duration is now part of the schema.
A changed start selector is still found only at a key that has state.

## Speed

CPU seconds of the task threads in single runs on a machine with a load average of 30 to 60. The three leaf sizes ran at once.

| Change | Query 4 | Query 9 | Query 19 | Query 20 |
| --- | --- | --- | --- | --- |
| Million events | 15 | | | 8 |
| First version: one lookup and one insertion for each record | 44.4 | | | 46.3 |
| Batches for each key | 21.4 | | | 22.5 |
| Million events | 10 | 6 | 6 | |
| Leaves of 512 bytes | 16.7 | 24.0 | 19.3 | |
| Leaves of 12 entries, up to 4 KiB | 16.6 | 17.9 | 15.8 | |
| Leaves of 24 entries | 14.6 | 17.5 | 15.1 | |

In the first version, insertion took half of all samples: each record copied a page several times, and left the old row as garbage. A combiner now concatenates a key's encoded records,
up to 8 KiB, so that each page is written once for a batch, and a record without a match is never decoded. That change also replaced the lookup for a free index by a counter, and coincided with pages of 512
instead of 1,024 bytes; their shares are unknown. With many tasks, a rare key's batch has one record, so only hot keys gain. Leaves hold 16 entries, between the two sizes that were measured.

Not built: a heap cache of recent records, which needs far more than a job's declared heap; and a prefetch of pages, so a page that is only in the snapshot store blocks its task.

## Tests

Property tests compare each operator with nested loops or sorted lists, through failures, including each join result's watermark. Six mutations, applied together, each failed the test of their operator:
a shorter retention beside an outer side, no hash, three bounds off by one, and no row at a group's end.
