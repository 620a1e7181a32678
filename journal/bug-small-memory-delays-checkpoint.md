# With very little state memory, one checkpoint of a backlog takes over 30 s

**Found by** the simulator, with new seeds.

**How it showed.** At 421dda5, seeds 2212, 8000 and 9891 of 8,000 failed with "No progress after the faults stopped". Each has about 10 KB of state memory and no disk.
The tasks kept working, but the job published nothing for 30 s. At 6e56040, seed 12278 of 16,000 fails the same check. It was not tried on real processes.

The fixes after 6e56040 have made it more frequent. These are the first 300 seeds with at most 16,000 bytes of state memory, an `entryCount` of at least 1,000, one job, a small cluster,
and no disk, tables, faults, operations or clock jumps. The last three rows cover the 288 that pass at both commits.

| | 6e56040 | 88294cf |
| --- | --- | --- |
| Failed seeds | 2 | 12 |
| A seed's longest time between publications, median | 2.3 s | 2.3 s |
| The same, 90th percentile | 8.1 s | 9.8 s |
| The same, maximum | 44 s | 95 s |

The geometric mean of that time rose by 10 ± 5%, and that of the time of the last publication by 5 ± 3% (two standard errors).

**Cause.** A trace of each task's time showed three causes. With this budget, nearly every record and timer needs remote reads.

1. As with [late readings](bug-K16-late-readings-delay-alignment.md), a task returned credit for deferred records. In seed 2958076, 975 records took 49 s ahead of one barrier.
2. The smallest load of timers, 256 bytes, exceeded the share below which a store evicts nothing. So the timers were evicted before they fired, and were read again.
   Seeds 8000 and 2081817 scanned the runs two to four times for each timer, instead of once for up to eight.
3. All timers that one watermark makes due fire ahead of the next barrier, and no flow control limits their number.

The cause of the increase is not established. On 107 of the seeds, disabling the [spill inside a call](bug-K20-state-memory-exceeded.md) shortened the longest time by 8 ± 8%,
and disabling the eviction of marked rows by 0 ± 9%. Seeds failed in both variants, and the memory bound needs both mechanisms.

**Fix.** The first cause is fixed as for the late readings.
The longest checkpoints of seeds 2958076, 9891, 1718467 and 8000 fell from at least 71, 32, 167 and 31 s to 23, 12, 30 and 28 s.

For the second cause, `TimerTree.shouldEvict` also requires more clean bytes than `2 * computeLoadBytes()`. The longest checkpoint of seed 8000 then takes 4.5 s.
A store may keep up to 512 bytes of timers more; nothing changes where its share is at least that.

That change altered the random draws of `StoreModelTest`, whose 13th seed then ran out of heap. The test ran no merges between the spills inside changes:
after 5,000 spills, 798 background jobs were queued, and each further spill stored a root of over 400 KB in the test's in-memory store.
The test now runs the queued jobs when such a root exceeds 128 KiB. Its seeds and assertions are unchanged.

These are the first 200 seeds of the selection above.

| A seed's longest checkpoint | c57a0cd | With both fixes |
| --- | --- | --- |
| Median | 1.5 s | 1.2 s |
| 90th percentile | 15.1 s | 7.8 s |
| 99th percentile | 158 s | 23 s |
| Seeds above 15 s | 21 | 3 |
| Failed seeds | 6 | 1 |

**The third cause.** At the end of the input of seed 1718467, all windows close: their timers take 21 s, and the checkpoint about 30 s.
No barrier can pass a part of the timers of one timestamp, because a commit record states the watermark. These changes were not kept. The first two ran on the 12 failing seeds, before the fix.

| Attempt | Result |
| --- | --- |
| Credit waits for all deferred records | 2 seeds still fail. A remote read would also count as queue time, whose target is 75 ms, so a slower store would shrink the send window. That cost was not measured |
| The same, but only after a spill for this or the previous checkpoint | At least 8 seeds still fail |
| Loads of at least 1 KiB of timers | Seed 1718467 still fails with one of three schedules |

The case `stores/small-memory-delays-checkpoint` made 5,000 timers due at once, with reads of 50 ms. Their publication took 128 s. A trace showed about 2,500 reads in sequence, because every buffer shrank with the budget.

| Change, each added to the previous | Publication, s |
| --- | --- |
| Loads of at least 2 KiB, with a scan buffer of at least 64 KiB; loaded rows survive a spill ([K15](bug-K15-frozen-store-stops-checkpoints.md)) | 76 |
| The next batch of timers is read while the rows of the current one are | 41 |
| A table cache of at least 32 KiB | 21 |

Passing the timer scans through the table cache was not kept: 169 s, and 61 s with a cache of 128 KiB, because such a budget has blocks of 128 bytes.
A prefetched batch is now discarded only when a row beyond the horizon is swept, and not at each snapshot.

**Cost.** A store whose share is below 64 KiB may keep up to 4 KiB of timers, and load 2 KiB of rows. A checkpoint still waits for all timers of one timestamp.

**Tests.** `UncachedStateTest` covers the first cause, `TimerPrefetchTest.keepsLoadedTimersThatExceedShareOfSmallStore` the second, and `DueTimerTest`, which is the case's scenario, the third.
