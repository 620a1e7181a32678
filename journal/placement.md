# Placing tasks on their caches

## Problem

At `a82cd0e` a worker told a new leader its tasks from memory, so a restart of all processes forgot them, and the first placement followed the workers' names.
On 200 workers, one that joined late shifted the tasks of over 180 others. Their disk caches were useless, and the lag was 76 s ([test-scale.md](test-scale.md)).
A rescale started from nothing too, and so did a job from a savepoint. With 512 tasks on 200 workers, a returning worker did not lower the highest task count,
so it got no tasks, and a rolling restart would have shuffled them.

The floor is that only the tasks of absent workers move, and that they move back.

## Where the knowledge is kept

| Option | Verdict |
| --- | --- |
| The placement in the job's record | Rejected. It adds about 5 kB to two writes of each checkpoint, and cannot tell that a worker has lost its disk |
| The placement in the manifest | Rejected. It holds the latest placement only, so a worker that was away for one checkpoint has lost its claim |
| Hashing task and worker names | Rejected. It needs no memory, but with an even spread a change of members moves unrelated tasks, and a rescale moves nearly all |
| Reading the key groups from the cached tables | Rejected. It opens thousands of files at each start, and is wrong for state that has no table yet |
| **A list of key group ranges beside the cache** (`CacheIndex`) | Chosen. It is lost together with the cache, is written only when the tasks change, and does not depend on the parallelism |

Only the last was built.

## Two workers with the same range

While a worker is away, another caches its tasks. The previous rule ordered each worker's tasks by age, which compares nothing between two workers.
Each range now has the epoch since which its worker has had it, and the lower one wins. The first, contiguous placement therefore returns after a rolling restart in any order;
`TaskPlacerTest` checks that for up to 20 workers and 100 tasks.

The price is one planned restart 10 s after each return, also where the highest task count stays the same. A worker that returns after weeks with an old disk wins too, although its cache is then the worse one.

## Rescale

The assignment is greedy: the fewest missing key groups first, within an even spread. On 200 workers, this many key groups stay on their worker:

| Tasks | 512 to 1,024 | 512 to 600 | 512 to 400 | 512 to 256 | 400 to 512 |
| --- | --- | --- | --- | --- | --- |
| Key groups that stay | 91% | 85% | 82% | 89% | 90% |

Doubling was expected to keep all. It cannot: 112 workers would have 6 tasks and 88 would have 4, while an even spread allows 24 with 6.

## Waiting for workers

A cold start waits for the previous number of workers until none has joined for 2 s, or for 10 s while fewer than half are present. That now also holds when the leader survives and all workers restart.
The previous number falls only when a checkpoint is saved; otherwise a cluster whose workers end one after another would remember one worker.
A later worker costs only its own tasks their cache, until it gets them back.

All four cases of the first `PlacementTest` fail at `a82cd0e`. The lag of a full restart with aged state was not measured for this entry.
