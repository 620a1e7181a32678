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

**Cause.** As with [late readings](bug-K16-late-readings-delay-alignment.md), the records ahead of a barrier are bounded, but their time is not. A task returns credit while
its records are still deferred, so the source continues as if they were processed. In seed 2212 it sent 2,043 records between two heartbeats. With this budget nearly every record needs remote reads, and many need a spill.

The cause of the increase is not established. On 107 of the seeds, disabling the [spill inside a call](bug-K20-state-memory-exceeded.md) shortened the longest time by 8 ± 8%,
and disabling the eviction of marked rows by 0 ± 9%. Seeds failed in both variants, and the memory bound needs both mechanisms.

**Open.** Two changes were tried on the 12 failing seeds, and neither was kept.

| Attempt | Result |
| --- | --- |
| Credit waits for all deferred records | 2 seeds still fail. A remote read would also count as queue time, whose target is 75 ms, so a slower store would shrink the send window. That cost was not measured |
| The same, but only after a spill for this or the previous checkpoint | At least 8 seeds still fail |

**Test.** The known issue `stores/small-memory-delays-checkpoint` runs three of the seeds. The simulator's check is unchanged.
