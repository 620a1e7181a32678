# A second keyed function gets a partition's records out of log order

**Fixed** by [a logical clock](#the-fix-a-logical-clock), which grew out of two prototypes.

**Found by** comparing [P3](../docs/guarantees.md#core-guarantees) with the orders of the job guide, which were narrower.

**How it showed.** One file's 50,000 records pass a function under 64 keys, and then meet under one key. At a parallelism of 4, about 100 arrive directly after a later record.

**Cause.** The tasks of the first function run independently, and the second applies their batches as they arrive.

## What a fix needs

| Subject | Finding |
| --- | --- |
| Origin | Each shuffled record already has its partition, offset and watermark. Sorting by watermark, partition and offset agrees with each partition's log, also with several sources |
| Progress | A task may apply a record only when no sender can still send an earlier one. Today only a barrier tells that, because a watermark may never advance |
| A sender's order | A job may rely on it, as when it keeps the last of a key's running totals. The receiver alone cannot keep both orders; see below |
| Timers and callbacks | Their records have no origin. The prototype puts them last, and fires timers only at the barrier, after all records, which keeps each sender's order |
| Credits | A worker's sending tasks share one window. If waiting records kept their credit, a fast sender could block the slow one that they wait for. So credit must return when a record is buffered, and then no longer reflects the function's speed |
| Heap | One call may emit any number of records, so the buffer must spill |

With records as `partition:offset`, let task A apply and emit `0:2, 1:1`, and task B `1:2, 0:1`. Log order puts `0:1` before `0:2`, and `1:1` before `1:2`.
These four conditions form a cycle. So every keyed function of the chain, the first too, must apply its records in one total order.

## The prototype

It had about 180 lines, and changed no message or stored format. A keyed task buffered its input until the barrier, and applied it after a stable sort by origin.
Above its share of the heap it spilled sorted runs. A full buffer requested an early checkpoint, and stopped the task until the trigger.
Only keyed functions that feed each other without a combiner or summation sorted, which excludes the meter job.

Each run was `weir run` over four files, with two keyed functions, parallelism 4, two cores, a 2 GiB heap and a 1 s interval. The load average was about 80 to 120 on 32 cores.
The first table has 20 million records and cheap functions. Times include the start, and ranges are over three or four runs.

| Sorting in | Out of log order | Out of the sender's order | Time |
| --- | --- | --- | --- |
| No function | 23,894 to 27,768 | 0 | 8.5 to 10.3 s |
| The second function | 0 | 9,472 | 24.6 s |
| Both functions | 0 | 0 | 24.2 to 33.2 s |

Sorting in both, with the second limit below, passed the known issue's script and 70 existing tests, among them `SimulationTest`, `ScriptedFaultTest` and `RecoveryLagTest`.
It failed with a slow second function. This is the longest time between two publications:

| Limit of the buffer | 32,000 records of 1 ms | 2,400 records of 10 ms |
| --- | --- | --- |
| No sorting | 1.2 s | 2.1 s |
| The heap share | No output until the end, after 29 s | |
| Also what the task applies in 250 ms | 12.9 s | |
| Instead what passed in 1 s between the last two barriers, with a slow start | 3.3 and 4.2 s | No output for 14 s |

The likely cause is that the send windows, which bound a queue by time, see only a fast buffer, and that all work of both functions follows the barrier, one after the other.
So the prototype trades P3 for P5, and takes three times as long, in every job with such a chain, even one that needs no order. It was not tested on a cluster or under real faults.

## Sorting within rounds

The second prototype adds a round number to each progress message, which junctions merge like a watermark. A keyed task sorts and applies its buffer at the end of a round, or at a barrier.
Sources start a round when the last function has applied the previous one. Its size starts at four records, at most doubles, and aims at 200 ms.

It passed the known issue's script. These are single runs as above, but with a 512 MiB heap and one key in the second function. No record left the log's or its sender's order.

| Input | Longest time between publications | Total time |
| --- | --- | --- |
| 8,000 records of 1 ms | 1.2 s | 11.6 s |
| 1,200 records of 10 ms | 1.0 s | 15.9 s |
| 8 million cheap records | 1.1 s | 22.2 s; without sorting 5.3 s, with 2,274 out of log order |

Its feedback was shared memory, and only one round was in flight, so the stages never overlapped. A version with rounds for clusters let timer output overtake
earlier records, stalled a callback's burst in a 64 MiB heap, and stretched the checkpoints of a slow function at a parallelism of 256.

## The fix: a logical clock

The rule: sources number their records, an emitted record inherits the number, and every function of a chain applies records in that order.
Rounds are the special case in which all sources step together. A continuous clock needs no round size, and lets all stages work at once.

| Question | Decision | Why not otherwise |
| --- | --- | --- |
| The order | One `long` in each record. Equal ones keep their arrival order | Sorting by watermark, partition and offset cannot place the output of timers |
| Timers, callbacks, combiners | Their output inherits the task's highest applied sequence. The task sends its frontier before it fires timers, and an unlimited one before a barrier | If the frontier came afterwards, a burst would wait downstream, and spill |
| Watermarks | A task holds its watermark below the records that wait | Timers would fire before them |
| Credit | It returns when a record is buffered, but a task buffers only while it has nothing to apply | Credit for applied records deadlocks, as above |
| Bound on time and heap | One window of sequences for all sources: the minimum of what each task applies in `depth + 1` queue times, and of what fills half of its share | A quota for each source, adapted by a common load, keeps any unfair ratio. A control by delay alone cannot tell a long link from a slow function |
| Many sources, slow function | Each source task owns every n-th slot of the clock, so the window can be smaller than one record for each | With 256 tasks and 10 ms for each record, one record each is already 2.6 s |
| Idle sources | They skip to a requested frontier. A light load requests one only at the periodic flush | Rounds on a timer cost frames in an idle job |

The first version skipped exactly to the requested frontier. That put all 256 clocks on one value, and publications were 2.6 s apart. A skip now ends at the task's own next slot.

### Cost

`weir run` with two functions, a 2 GiB heap and a 1 s interval, at a load average of 40 to 60 on 32 cores. Times include the start. `ignoreOrder()` is the earlier behaviour.

| Input, parallelism, cores | Measure | In order | `ignoreOrder()` |
| --- | --- | --- | --- |
| 40 million records, functions that do almost nothing, 4, 4 (two runs) | Time | 10.4, 10.7 s | 7.9, 7.1 s |
| | CPU time | 26.6, 25.9 s | 21.6, 22.5 s |
| | Records out of order | 0 | 4.8, 5.0 million |
| 1,600 records of 10 ms under one key, 4, 4 | Time; longest time between publications | 18.9 s; 1.1 s | 18.7 s; no output until the end |
| 2,048 records of 10 ms under one key, 256, 2 | The same | 23.9 s; 1.8 s | 24.4 s; no output until the end |
| The same under 1,000 keys | The same | 17.6 s; 1.5 s | 14.9 s; no output until the end |

So the order costs about 50 ns of CPU time for each record and function, and 8 bytes in each shuffled record. A chain that does nothing else takes 40% longer.
The window starts at 16 records in each attempt and at most triples in each round trip. A hot key in a job with tiny heap shares is limited to 16 KiB for each round trip.

**Tests.** `ChainOrderTest` runs chains of two to four functions with timers in the simulator: under random faults, over two hops through a kill and a rescale, with spills, and with a slow function.
