# Workers that lose half of their processor time

**Problem.** On [128 workers](time-breakdown.md), machines that lost 45 to 80% of their time to their hosts were last most often, and none was excluded.
[The probes](failure-detection.md#slow-workers) need a factor of four, and their response is a restart.

## What the run shows

Slowness is a continuum, and it moves. In windows of 10 s, the worst machine lost 40 to 68% of its time, the fifth 27 to 42%, the thirteenth 15 to 27%, and the median 2%. Most episodes lasted 10 to 100 s, and one 200 s.
The most frequent straggler was last in 26 of 190 checkpoints. The last worker took its snapshot 0.07 to 0.13 s after the median one, and uploaded 0.16 to 0.18 s after it.

So while a job keeps up, a move gains a few tenths of a second until the next machine is slow. It costs a switch, and caches that are cold for 5 minutes.
Once the workers limit the job, the slowest sets its rate: in the [storm model](backfill-credit.md#the-model), three slow workers raise the backlog from 2.3 s to 9.0 s.

| Time lost | Samples | Of the time in which it was runnable | Mean extra delay of a trigger, quartiles in ms |
| --- | --- | --- | --- |
| Under 10% | 1,999 | 7% | 1.3, 1.7, 2.4 |
| 20 to 30% | 128 | 51% | 3.3, 4.5, 5.9 |
| 40 to 50% | 33 | 65% | 7.1, 10.2, 16.1 |
| 50 to 60% | 17 | 69% | 18.3, 22.8, 30.4 |

The delay of a message thus ranks the machines, so the pings that the leader sends anyway select the suspects.

## Options

| Question | Options | Chosen because |
| --- | --- | --- |
| Signal | `/proc/stat`, the last to acknowledge, or **the processor probe** | Steal time misses a container's quota and a stopped process. The last to acknowledge may have a hot key |
| When | Always, or **while the job is behind and its workers are the limit** | See above. A slow sink moves nobody |
| Response | A restart, or **a planned switch** | The worker still makes progress, so nothing needs to be replayed |
| Room | The processors' load, or **task counts** | The others wait for the slow worker, so their load says little. The busiest must then be 1.25 times as fast as it was |
| Return | At once when it passes, or **after 5 minutes and five normal rounds** | Each return is another switch. If the others are busy and the job is behind, 30 s suffice |

A worker is marked if each of five rounds takes 1.5 times as long as the controls', and twice as long in the mean. A job makes at most one such move a minute, and at most an eighth of the workers, or one, are marked. The rejected options were not built.

Two rules changed after the first version had moved nothing in the simulator:

- **A high lag as the condition.** The lag of a source without end offsets does not include its backlog. A steady bottleneck now counts too.
- **A factor of two in every round.** By arithmetic, a probe of 100 ms can fall between pauses of 100 ms so that it takes only 190.

## Result

```sh
bin/benchmark headroom --workers 4 --slow-workers 1 --worker-pause 50ms --worker-gap 25ms --cores 4 --brokers 3 --broker-pause 0s --link-delay 0s --partitions 12 --meters 600000 --rate 40000 --phase 8s --warmup 10s --backlog 600s
```

This is one run, on a machine with a load average of about 60, and its output was verified. The worker was paused for two thirds of the time from the job's cold start on, and was measured at 2.7 times its peers.
Its tasks moved after 15 s, by a switch of 0.22 s. Checkpoints were saved in 0.2 to 1.4 s before, and mostly in 0.06 to 0.17 s afterwards. The lag had reached 9.5 s, and was already falling at the switch, so the cold start explains part of that. No run without the move was made.

**Limits.** Detection takes at least 5 s, and up to 16 s more if earlier rounds have found nothing. A disk or link that is only twice as slow is not detected. Nothing of this has run on separate machines.

# Moving the workers that a job waits for

The sections above describe the first design. This part replaces its choice of suspects, its five rounds and its pause of a minute.

## Problem

- A worker that ran for 6% of the time was excluded after 5 to 15 s. The lag first had to exceed two intervals, then three rounds of probes had to agree, and one inconsistent round started them again.
- In a [storm](time-breakdown.md), one worker caused 41% of the late credits, and was moved after 91 s. Suspects were chosen by their pings, and another had been moved first.

A later run of `bc513d5b` on 128 workers shows what a rule must tell apart. The late credits of each 3 s, by the worker of their slowest task:

| Situation | Share of the first worker | Time that its host withheld | Lag, s |
| --- | --- | --- | --- |
| One slow machine, then a planned move | 92% | 66% | 4.5 before, 3.6 after |
| One slower machine, then a restart | 85 to 95% | 70 to 77%, and 83% over 2 s | 3.5 to 4.6 before, 8.9 after |
| Tasks that had just moved | 80 to 95% | 8% | 6.9 |
| The first 20 s of a storm | 24 to 58%, and mostly another worker each time | 2 to 48% | Up to 14.7 |

So the credits name the worker, but only a measurement of its machine tells whether a move helps. And a restart is the wrong response as long as checkpoints complete.

## Rules

1. **A starved worker is excluded without probes** (`PauseMeter`, `PauseHistory`). Each worker measures how late a sleeping thread wakes up. It is starved after three or more pauses that fill 87% of about 2 s.
   Half of the workers must run three times as long, and the lag must exceed the interval by 1 s. A recovery costs at least 2 s, so a shorter slowdown is cheaper to wait for.
2. **The suspects are the workers that tasks wait for** (`WaitAttribution`). A task without credit blames the receiver that delayed its latest credit, unless that one is blocked too. A saturated worker blames itself.
   Up to eight get four rounds of the processor probe, from 1 s of extra lag on. Those that are twice as slow move in one switch, if together they cause a quarter of the waits and the lag has been high for about a second.
3. **A restart waits for that switch,** for up to 4 s after the mark, if the worker reports pauses. A retired attempt stops publishing as soon as one of its workers is starved.

A hot key or a cold cache passes the probe, and its waits leave less than a quarter to any slow worker. Busy tasks count as the limit only while the sink is idle; without that condition, a slow sink moved a slow worker that kept up. The limit of an eighth of the workers in 5 minutes remains.

| Option | Verdict |
| --- | --- |
| Late pings as the sign of starvation | Not built. They cannot tell a pause from a slow link to the leader |
| Steal time instead of the probe | Not built. It misses a neighbor on the same kernel, and in an episode that begins during a storm it needs the same 3.5 s of evidence |
| The delay of wake-ups alone | [Excluded healthy workers](bug-overload-counts-as-host-pause.md) |
| Starvation from 75% | The first version. Real hosts reached 83%, where a restart cost more than the slowdown |
| A restart waits for every suspect of the planned move | A slow disk or link delays the processor probe too, and `evictsSlowWorkerUntilItIsFastAgain` failed for both |
| A warm-up of at most 2 s for these moves | Reverted. They took 0.5 to 1.25 s, but for one of 9.75 s that was also a rebalance to 16 new workers |
| Giving the moved tasks to the workers with the fewest pauses | Not built. Most episodes are far shorter than the 5 minutes for which the tasks stay |

## Results

```sh
bin/benchmark slow --warmup 25s --checkout DIR FLAGS
```

The commits alternated on an idle guest with 32 vCPUs, of which each case had 8. All output was verified. The second column has the first version of rules 1 and 2, and nothing else since `bc513d5b`.
The first two cases exercise only rule 1, and the third only rule 2.

| Case and `FLAGS` | `0b59c3e9`: worst lag, s | `266f49b5` | Decision after, s |
| --- | --- | --- | --- |
| One of 4 workers runs for 40 ms in 700; none | 9.2, 7.4, 18.3 | 6.4, 5.8, 6.5 | From 5.3, 4.8, 14.9 to 2.3, 2.3, 2.2 |
| For 10 ms in 200; `--worker-pause 190ms --worker-gap 10ms --rate 200000 --checkpoint-interval 1s` | 13.2, 6.8, 8.5 | 4.1, 4.8, 5.5 | From 10.1, 5.1, 5.5 to 2.0, 2.3, 2.8 |
| One of 3 runs for 30%; `--workers 3 --cores 3 --rate 500000 --worker-pause 50ms --worker-gap 22ms` | 13.3, 8.2, 13.0 | 6.5, 6.7, 7.4 | From 11.8, 13.2, 12.2 to 6.8, 7.1, 14.2 |
| 20 cold workers, each paused for a varying 5 to 60%; `--workers 20 --cores 6 --rate 100000 --meters 1000000 --worker-memory 1g --varying-pause 60ms --warmup 5s --duration 40s --checkpoint-interval 1s` | 24.3, 22.1, 25.6 | 25.5, 20.0, 19.5 | None in either |

The first old run of the third case had not caught up with its cold start when the pauses began. The four cases together used the same CPU time in both commits, within their spread.

The final rules are stricter: 87% instead of 75%, no run-queue time, and a lag that stays high. At 252552d2 the first case lagged **6.0, 6.6 and 4.9 s**, in three verified runs side by side on 8 cores each, without the old version.
The third lagged 12.0 s before any pause, for an unknown reason; a build ran on other cores. A job now also leaves a starved worker that another job has excluded. It used to wait for its own lag, 1.7 s longer in `SlowWorkerTest`.

**The other cases were not repeated in series.** These are single runs on shared cores:

- The first case was decided after 2.5 s. Its generator fell behind, so its lag is void.
- The second, at 100,000 events/s, was decided after 3.2 s, with a worst lag of 5.9 s against a steady 3.1 s.
- A variant of the third was cut off before its verification. Before any pause, another worker was moved, probably because other processes shared its core. It held the only mark, so the paused worker kept its tasks for over 40 s.

In the simulator, at `266f49b5`, with 512 tasks and two seeds each: on 128 workers, of which one loses 69%, one 60% and thirteen 40%, the first two moved in one switch within 10 s, and no other in 40 s.
On 200 overloaded workers that each lose a varying 5 to 60%, none moved.

## What remains

- The lag through a starved worker is one interval, 2.2 s of evidence and a recovery. With a 1 s interval that is 4.1 to 5.5 s against a target of 5.
- A planned switch takes its last checkpoint with the slow worker. In one run, the mark was followed by 1.5 s of warm-up and 0.6 s for that checkpoint.
- The first 20 s of the storm above waited for many workers in turn, most of them healthy. No move helps there.
- A container's quota and a neighbor on the same kernel are left to the probes, and so is any machine without `/proc/thread-self/schedstat`.
- A slow worker that delays only the publication is not moved, unless it is four times slower.
- With fewer than 16 workers only one can be marked, even if a slower one follows.
- A new leader does not know the marks, and gives slow workers their tasks back.
