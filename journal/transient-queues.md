# A burst for one task must not stop all sources

**Problem.** In the storm on [128 workers](time-breakdown.md), the lag reached 33 s. Sources had no credit for 32% of the time, while the tasks were 4% busy.
[`benchmarks/catch-up`](catch-up-at-size.md) showed the same with cold caches.

## Cause

A credit request passes every task, so its delay is the longest queue in the job. In a storm, some task always has one: a returning meter is 17,280 records for one task.
The window took that delay for an overload, and shrank. The timeline of 8 workers shows it: windows of 65 to 300 KB, delays of 0.3 to 1.1 s, and nearly all of each delay counted as the sender's own queue.
A burst of 800 KB then needs several such round trips, in which its worker reads nothing else.
On 128 workers at bc513d5b, the storm lagged 14.7 s in its first 25 s, and 2.3 to 4.7 s afterwards. The late credits of that start took 0.6 to 1.0 s at the median, of which 0.35 to 0.6 s counted as own queue, and the slowest task changed every few seconds.

- **A task's first bursts are slow.** One takes 20 to 60 ms in compiled code, but each worker's first ones took 0.3 to 1.5 s on shared cores, while the JIT replaced the code of the usual reading.
  That fits both runs on 128 workers, whose lag fell again by itself. It was not measured there.
- **The window was the limit,** not the heap shares, `HotReceiver` or the limits of `DeferredRecords`. In the model it caused over 90% of the time without credit.

**Wrong guesses:** that a meter's reads run in sequence, and that tasks wait for credit of the second shuffle, as `NewGroupLimit` could cause. The reads overlap, and the meters' tasks had no credit for 0 to 4% of the time.

## The rule

A task's *load* rises while a credit request is queued at it, and falls while none is. So it returns to 0 only if the task is idle for half of the time.
Each return ends a *peak*: the most by which a queue exceeded the target time meanwhile. While a task's load is below about three times its worker's recent peaks, up to 1.5 s of its queue time is *transient* (`TransientQueues`).
A sender counts that as a part of the round trip. If it exceeds twice the target, the window may hold three times its bytes in flight instead of 1.5 times. An overloaded task's load only rises, so it gets back pressure as before.
So does a sender [whose own bytes cause the queue](bug-periodic-bursts-stretch-checkpoints.md). The figures for the final rule below precede that fix.

A second change frees a peer's heap share at that peer's credit. Before, the bytes counted until the slowest task of the job had answered too.

## The model

`ClusterModel` ran 49 workers and 196 tasks as in [the earlier entry](backfill-credit.md), with bursts in the order of the log, and with one partition of six times the traffic.
All workers pause for 9% of the time, five for a third, and one for 53%. An eighth of the tasks is cold. The slowest worker's tasks process 60,000 events/s while they run in "slow", and 40,000 in "slower".
In "compiling", all tasks start the storm at 25,000 events/s and need 12 s to reach 300,000; those of the slowest worker go from 20,000 to 86,000 in 22 s.
Cells have the time without credit, the worst backlog of any source for each seed, and the mean of the worst alignments.

| | Slow | Slower | Compiling |
| --- | --- | --- | --- |
| Before | 15%; 1.8, 2.2, 1.9 s; 0.95 s | 35%; 4.9, 4.2, 5.8, 6.6, 4.2 s; 1.43 s | 40%; 6.3, 8.9, 8.4, 7.3 s; 1.36 s |
| A draft, with a margin of 1.5 | 5%; 0.5, 1.0, 0.6 s; 0.93 s | 13%; 1.8, 3.5, 1.7, 2.8, 3.4 s; 1.62 s | 20%; 3.8, 5.3, 3.9, 4.1 s; 1.58 s |
| The draft, with a margin of 3 | 2%; 0.2, 1.8, 0.2 s; 0.90 s | 6%; 0.1, 0.9, 0.4, 2.4, 0.6 s; 1.72 s | 18%; 4.7, 5.7, 4.9, 5.5 s; 1.69 s |
| **The final rule** | 5%; 1.1, 0.5, 1.0 s; 1.06 s | 12%; 0.6, 3.3, 2.1, 1.8, 1.2 s; 1.65 s | 24%; 5.6, 7.2, 5.0, 6.1 s; 1.68 s |
| Rejected: 1.5 s are transient without any earlier peak | 4%; 0.7, 0.5, 0.7 s; 1.14 s | 7%; 0.8, 1.7, 0.6, 2.1, 0.6 s; 1.68 s | 14%; 3.1, 2.8, 2.7, 3.3 s; 1.75 s |

The last row fails ten bounds of the exchange's tests: after a sudden slowdown, alignment takes up to 3.8 s instead of under 2.
With the draft and heap shares of 1.8 MB, near those of 128 workers, the second change lowered the time for which they stopped the hot partition in "slower" from 10, 27, 32 and 25% to 0, 6, 5 and 11%. Its backlog went from 0.0, 3.2, 4.7 and 1.2 s to 0.1, 1.3, 0.7 and 3.0 s.

"First bursts" imitates the run at bc513d5b on 81 workers: each worker's first burst takes 0.3 to 1.2 s longer, and that excess falls by about a fifth with each further one.
The time without credit fell from 61 and 64% to 41 and 37%, and the worst backlog from 7.8 and 8.2 s to 6.6 and 6.7 s.

| Also tried | Result |
| --- | --- |
| Transient while the task's utilization over 4 s is below two thirds, up to twice the longest queue that it has emptied | A similar gain, but saturated receivers also empty their queues for a moment. Four tests failed: a hot key aligned in 0.78 s instead of under 0.4 |
| Peaks of each task alone, and no least peak | "Slower" kept 19 to 32% without credit. A task learns only after its first burst, and its neighbors share its host, JIT and store |
| `PendingCredits` keeps its rate while nothing is deferred, so that a second burst gets credit at once | No gain in a simulated storm on four workers without a disk cache: the worst delay was 1.9 s against 2.0 at 100 ms a read, and 5.9 against 3.7 at 200 ms. Reverted |
| A least peak of four coalescing round trips instead of one | "First bursts" had a backlog of 6.2 and 5.3 s. But when all tasks suddenly fell to half of their demand, alignment took 3.7 s, against 2.5 s with the final rule and 2.1 s before |
| Credit for each receiver | Not built, for the [earlier reason](paused-workers.md): a source stops when any receiver is out of credit |

## Real processes

```sh
benchmarks/catch-up DIRECTORY --windows 300 --storm-only 10 --meters 180000 --rate 60000 --workers 8 --slow-workers 3   # Slow, 8 cores
benchmarks/catch-up DIRECTORY --windows 300 --storm-only 10 --meters 300000 --rate 100000 --workers 20 --disk-cache 8m  # Cold, 20 cores
bin/benchmark alignment slow-task --duration 28s                                                                        # And hot-key, 4 cores
```

They ran side by side on an otherwise idle machine, with a warm-up of 15 s. The versions alternated, and the storms' output was verified.

| | bc513d5b | The draft |
| --- | --- | --- |
| Slow: worst lag, s | 12.2, 2.8, 5.9 | 2.5, 2.4, 2.9 |
| Cold: worst lag, s | 24.7, 24.2, 10.2 | 14.3, 13.8, 15.7 |
| `slow-task`: worst trigger to save, s | 1.4, 1.4, 0.8 | **3.6, 3.5, 4.4** |
| `hot-key`: the same | 0.50, 0.35, 0.46 | 0.47, 0.54, 0.54 |

In the two bad runs of "slow", tasks also moved once, so more of them were cold.

**The draft's mistake.** Its peak was the load itself. The backlog at a job's start left a peak of seconds, and a real slowdown then tripled the window. A backlog's queues are short, so the final rule measures those.
It also ignores queues below the target, and assumes a least peak only in proportion to a worker's links. In a model of `slow-task`, the worst alignment of five seeds fell from 2.2 to 3.7 s with the draft to 0.8 to 1.6 s. Without any rule it is 0.6 to 1.0 s, so that cost remains.

**The final rule was first timed on a busy machine.** With the fix of periodic bursts, it alternated with bc513d5b on 6 shared cores, at load averages of 32 to 55, without verification.
The flags were `--meters 120000 --rate 30000 --workers 8 --slow-workers 2 --storm-only 7`. The worst lag was 5.0, 5.1 and 4.2 s, against 5.2, 6.7 and 5.2 s, always in the storm's first seconds. Tasks moved in one of its runs, and in all three of the others.
Its `slow-task` has no valid timing.

### The final rule, at c70ffe53

The two storms above ran again, with a warm-up of 20 s, on a machine with 32 AMD EPYC vCPUs and no other work. The versions alternated, and all 18 runs were verified.
Three ran at once: "slow" twice on 8 vCPUs each, and "cold" on 16 instead of 20. For 0b59c3e9, the newer script and its `LinkProxy` ran in that checkout. 6d0bfa0e is the rule's parent.

| Lag, s | Earlier version | Its runs | c70ffe53 |
| --- | --- | --- | --- |
| Slow: worst | 0b59c3e9 | 5.0, 2.1, 10.6 | 3.9, 2.9, 6.2 |
| Slow: median | 0b59c3e9 | 1.2, 1.3, 1.6 | 1.4, 1.4, 1.4 |
| The second "slow": worst | 6d0bfa0e | 6.3, 3.4, 9.2 | 3.0, 2.2, 3.8 |
| The second "slow": median | 6d0bfa0e | 1.3, 1.3, 1.7 | 1.3, 1.4, 1.4 |
| Cold: worst | 0b59c3e9 | 19.9, 13.9, 33.2 | 6.5, **23.7**, 13.6 |
| Cold: median | 0b59c3e9 | 11.8, 8.5, 18.5 | 1.5, 11.4, 6.9 |
| Seconds that all vCPUs together waited for the host | Both | 2, 1, 188 | 1, 84, 54 |

The worst lag is lower in seven of nine pairs, but **all ranges overlap, so no gain is established.** Each version's worst runs were those in which the host delayed the vCPUs.
"Cold" exceeded 8 s in two of three runs. In "slow", the job had an epoch beyond the loss's in two runs of 0b59c3e9, in all three of 6d0bfa0e, and in one of the six of c70ffe53.
The comparison with 6d0bfa0e does not isolate the rule: c70ffe53 also has later changes to slow workers, recovery and store requests.

## What stands in the way

- **The first bursts of each worker.** No peak is known then, and a queue that has not drained yet looks like a sudden slowdown, for which the bound on alignment holds. Compiling the late path in `worker --warm-up` might remove them; it was not tried.
- **Without a disk cache, the reads bound the storm.** "Cold" needs 1,770 reads a second. They rose to 1,400 to 1,800, while their mean latency rose from 27 ms to between 65 and 140 ms.
  MinIO and the delaying proxy used 1.6 cores for about 600 reads a second and the checkpoints, so the 3,500 of the full `benchmarks/catch-up` may need 9 cores. Whether one of them also has a serial limit is not known. Only a cache that holds the 72 hours, or tables sorted by key, would avoid those reads.
- **One read that takes 3 s,** as from a frozen store server, still stops all sources. Its task holds a barrier, so the credit requests of the next shuffle wait behind that barrier too, and no task reports that wait as its queue. That follows from the code; no change was tried.
- **A drain** shows [no change beyond a large noise](cost-of-the-loss-fixes.md#with-the-changes-for-lag-at-c70ffe53). A live load costs more CPU time than at 0b59c3e9; this rule's share was not measured.
