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
