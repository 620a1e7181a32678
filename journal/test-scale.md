# Short checkpoints on 200 workers

The cluster has 200 one-core workers, 512 tasks, 3 million meters, 200,000 events/s, 31 GB of state, 12 brokers and 8 MinIO servers. The first series had MinIO with 3 + 1 erasure coding. At 4bcc293, without aged state, the worst steady lag at a 1 s interval was about 6 s, and 11 to 12 s through a silent worker.
All runs below are one job, which was aged at 52558b3 and restarted on newer builds. Each run has all redesigns that had landed, so none isolates a gain.
`weir verify` accepted its 2,688 commits, 402,588,440 records and 386,595,126 rows.

| Run | Commit | Seconds | Caches | Result: worst lag in seconds |
| --- | --- | --- | --- | --- |
| 1 | 205b6a2 | 165 | All empty | Collapsed: 153 and rising. The store was at 95% CPU, uploads took 17 to 23 s, and hedges multiplied the writes by up to nine |
| 2 | cc64c34 | 150 | Warm | 1.9 to 2.5 after the first minute, and 4.2 once, from commits of 2.2 and 2.7 s |
| 3 | cc64c34 | 240 | Warm | Worker cut off 4.5; leader frozen 7.5; store server frozen 22.8; a commit of 9.5 s with a frozen broker; 3.4 once without a fault |
| 4 | 5b3d0c3 | 450 | A third useless | 24 at the start; 2.5 to 4.4 for five minutes; the close 6.8; 6.0 once, with slow writes at six brokers at once |
| 5 | 5b3d0c3 | 240 | Warm | Worker frozen 4.4; link at 2 Mbit/s 4.9; leader 9.1; broker 5.6; store server 15.6 |
| 6 | 3d1d4b3 | 555 | Nine tenths useless | 76 at the start; 3.5 to 7.5 for three minutes; the close 7.9; workers 6.0, 7.3 and 6.9; store server 26.8; leader 8.0 and 5.5 |
| 7 | 3d1d4b3 | 195 | Warm | 1.8 to 2.3, and 3.2 once in the first minute; workers frozen 4.7, 7.0 and 4.3 |

No recovery happened without a fault, also in four cold starts. Two machines disappeared unplanned in run 6.
The last two source changes, 1ea39a1 and a034293, did not run on this cluster.

## What limited the first series

- **Placement is forgotten when every process restarts.** The first placement follows the workers' names. In run 4 one worker joined late, which shifted the tasks of 71 others,
  and in run 6 those of over 180. Their caches were useless. Keeping that one worker out before run 6 was meant to preserve the placement, and did not. A worker should keep
  its task list beside its cache, and report it.
- **Cold reads.** A range read of 8 KiB costs MinIO 0.93 MB of traffic (state-downloads.md), so the late readings alone nearly fill the store's network.
- **The upload** of about 20 MB, times 4/3, takes 0.5 s through eight tunnels. Fewer state bytes (19 to 12 MB) did not shorten it, so the requests count too.
  Uploads for neighboring workers were rejected by calculation only.
- **The close** stages and uploads 3.3 million rows in one checkpoint: 3.5 s to save and 1.7 s to publish in run 4. It was never measured with warm caches.
- **Rare slow commits** wait for several brokers at once. The hosts withheld 2 to 20% of the servers' CPU time, which is the suspect.

`weir lag` takes no sample while a broker that it asks is frozen, so those figures come from the checkpoints' times.

## The second series

It has the close of window-close.md, the placement of placement.md, mirrored MinIO pairs (frozen-store.md) and the recovery of rollback.md. No run isolates one of them; those files have their own gains.
Settings A and B ran at the same time on separate machines, without the JVM's start-up cache. Eight of A's workers, one ZooKeeper server of each setting and one of B's store servers disappeared unplanned, and stayed down. The store server went in B's first run.

| Run | Commit | Result: worst lag in seconds |
| --- | --- | --- |
| B, no aged state, 2 s interval, 3 + 1, 6 minutes, not verified | a82cd0e | Steady 4.3, close 17.6, loss 13.1. 250 k events per CPU-second. A worker sent 200 bytes for each event; at 3cbbd27 with zstd it sent 90 |
| B 1, zstd | 3cbbd27 | Steady 3.7, close 10.2, loss 17.0. 278 k. It has the watermark skip that rollback.md withdrew. 1.93 billion records verified |
| B 2, LZ4 | 06fc65a | Steady 3.2, close 8.5, loss 10.7. 286 k. 15.7 in its first 35 s. 1.90 billion verified |
| B 3, LZ4 | 019298e | Steady 11.5, close 8.9, loss 19.9. 294 k. 1.88 billion verified. One worker had 37 to 59% of its CPU time withheld in the last three minutes, which cover the second spike (9.5) and the loss; the time of the first spike was not looked up |
| A, one of each fault, 7 minutes | db4b179 | Worker 5.6 and 4.1, leader 7.5 and 5.8, store server 5.1, slow worker 8.3, a loss every 5 s for 40 s 6.4. The broker's 20.6 was a fault of `weir lag` |
| A 1 | db4b179 | Steady 5.0, close 3.8. Every sample above 2.8 belongs to a lost ZooKeeper server or to silent workers. Two of those, silent for under 2 s at the same moment, came back; a pause of their host is only a guess |
| A 2, directly after it | db4b179 | Steady 2.2, close 2.7. No recovery |
| A, faults, 28 minutes before run 3 and 6 after it | 8ff9179, then 019298e through a rolling restart | The next table |
| A 3, the 14 minutes after the last rolling restart | 019298e | Steady 4.1 and 3.3 at two lost machines, and otherwise 2.8; close 3.6. It began on 201 workers and ended on 199 |

All of A was one job. `weir verify` accepted its 4,520 commits, 1,045,586,569 records and 1,044,786,703 rows.

| Case | Worst lag, s | Target, s |
| --- | --- | --- |
| Steady | 5.0, 2.2, 4.1 | 2.5: **missed twice** |
| Close | 3.8, 2.7, 3.6 | 4 |
| A worker is silent and loses its disk | 5.2, 4.6, 4.9 | 5: **missed once** |
| Ten workers are lost, and all disk caches are empty | 20.2, 26.4, 15.4 | 10: **missed** |
| The leader is silent | 7.7, 22.7, 7.1 | 6: **missed** |
| A worker runs 5% of the time | 8.3, 10.0, 8.5 | 12 |
| A store server is frozen for 18 to 20 s: with full caches; while they refill | 5.1; 21.2, 21.1, 21.2 | 8: **missed** in a refill |
| A broker is frozen for 18 s; Kafka fences it after 3 s | 9.9, 8.6, 6.4 | Kafka's failover plus 3: **missed** |
| A worker is lost every 5 s for 3 minutes | 24.2, 25.2, 32.5 | 10: **missed** |
| An upgrade to a new jar | 5.5, 4.9, 6.3 | 8 |
| A rescale by 6 to 13% | 12.7, 16.8, 16.8 | 8: **missed** |
| All workers restart, 12 at a time, every 7 s and every 17 s | 67, 50 | 8: **missed** |

**Fault runs that this table leaves out.** The job began that part with a deadlock (launcher.md), so the first worker, leader and store faults met a backlog of 62 to 101 s.
The second three fell into the backlog of the first rolling restart, and gave 67, 61 and 21 s. All three were then repeated three times. One slow worker had no tasks, and cost nothing, so the table has the figure of db4b179 instead.
For empty caches, the files were deleted under the running workers, 45 s apart; the last time only nine of the ten victims still existed.
After the first rolling restart, the other two were replaced by one at a slower pace, to learn whether the pace was the cause. It was not. A restart of one worker at a time, a slow disk and a slow link were not run.

### What limited the second series

- **Cold workers.** A joining worker loads the job and opens its links, but its first restore and checkpoint still load classes and run interpreted. Traces show 4.3 to 5.0 s for loading state that takes a median of 45 ms,
  3 s for opening sources, 4 to 6 s for the first save and 11 s for a first write to Kafka. Under a loss every 5 s the lag stayed between 4 and 11 s for 20 to 32 losses, and then rose at a restore that took over 4.7 s.
  That is presumably when the idle warm workers ran out. A new leader uses cold workers at once (22.7), and a rescale and a rolling restart must. The next step is a rehearsal of a restore, a checkpoint and a write before a worker reports that it is ready.
- **Planned moves add restarts.** In the second rolling restart, 12 of 28 restarts only gave tasks back to workers that had returned, while the job was already behind.
- **Reads of a frozen pair.** With partly empty caches, one checkpoint waited for the whole freeze, four times out of four. The local model had predicted 6.3 s. `probe-store` printed nothing within 100 s on B's store, which had a dead server, so whether MinIO or the client waits is not known.
- **B catches up at about 1.4 times its input rate**, on workers that are 40 to 60% busy. A checkpoint waits for its slowest worker, and their speeds differ by half.

### A rehearsal of the production load

At a82cd0e, on a 25th of it: 1.2 million meters with 35 days (55 GB), 80,000 events/s, 20 tasks on five two-core workers, four store servers with 3 + 1, and a 2 s interval.
The steady lag was at most 2.9 s, the close 4.3 s and one silent loss 6.8 s, in six minutes. `weir verify` accepted all 29 million records. The start from the savepoint took 6 s.

| Aging with | Thousand events a second and core | Uploaded bytes for each event |
| --- | --- | --- |
| `--max-drift 12h`, 10 s interval | 100 | 70 |
| `--max-drift 1h`, 60 s interval | About 180 | 16 |
| `--max-drift 10m`, 60 s interval | 210 | 14 |

The last took 33 minutes. A large drift keeps many windows open, and each checkpoint rewrites them. At that rate the full 1.4 TB needs about 130 core-hours of workers, and as much for the store servers.

### Flink in setting B

Flink 2.2.1 with its heap backend kept up with 2 million events/s on 12.4 cores, without aged state. None of its checkpoints under load completed, because the pair of the dead store server refused writes. So this gives no lag and no valid cost.

## The third series

Recovery, the planned switch, the cache refill and the publication were all redesigned after the second series, which missed most targets.

**Do the lag targets hold now on 200 one-core workers with 30 GB of state, and which phase causes each miss?**

One machine cannot answer that: the cost here is the messages between 200 processes on single cores, and each phase waits for the slowest of them.
`deploy/hosts/test-scale.conf` has the schedule.

### The answer, at a7781eba

[docs/capacity.md](../docs/capacity.md#200-one-core-workers) has the table. `weir verify` accepted 597 commits, 173,377,698 records and 182,666,156 rows. The generator's three segments took 152, 121 and 481 s for 150, 120 and 480.
No recovery was without a fault or a command. The closes, the backfills, the frozen store server and the rescales met their targets; the other cases missed at least once.

**The schedule was shortened,** which makes some cases harder and others easier than their definitions:

- Faults came 12 to 35 s apart. A backfill lasted 30 s instead of 5 minutes, and the longest steady phase 30 s.
- The load skipped about 13 minutes of event time after each close, to reach the next one. Each of the three closes had 3.2 million rows.
- The first upgrade took 36 s and the next 23 s, so the leader refused the second of three upgrades and the first of three rescales. Of the two rescales, only the second is by a quarter.
- Lost thirds returned after 17 s, and the next third left 18 s later, before the tasks had moved back. The rolling restart ran once, in 108 s instead of 10 minutes, and began 18 s after the last return. Its figure leaves out its first 10 s, which belong to that loss.

| Miss | Cause, from the timeline | Change since, not run here |
| --- | --- | --- |
| Silent worker, slow worker and silent leader | The first trigger came 0.7 to 1.0 s after the restore. A few readers waited 1.0 s for a connection to the first bootstrap broker; an overflow of its listen queue is inferred from the timing | The test brokers have a longer queue |
| Silent leader | The new term began after 1.3 s, and a cold standby took 0.3 to 0.9 s more to deploy. The first time, fencing the sink ended 1.8 s after the restore | |
| Slow worker | It was excluded 3.7 and 4.8 s after the last saved trigger. The second one kept its tasks, and had the least lag | |
| Upgrade | The switch took under 1 s. Before it, each worker verified the savepoint with about 250 reads of 8 KB, 50 or more at once. The store answered after 4 to 5 s, live uploads took up to 7.8 s, and checks were repeated on other workers after 2 s | The checks are limited over the whole cluster |
| A third of the workers | Loading the moved state took 2.1 to 2.5 s, and the first alignment 3 to 7 s, with small reads from the store | |
| Rolling restart | 94 of 108 and all of 98 targets had not loaded their tasks after the 5 s of a warm-up. Two of the six switches had not ended when their workers exited 10 s after SIGTERM, so they became rollbacks | |

**A wrong guess:** the import of 30 GB was expected to take one minute, as its 2,500 CPU-seconds suggest. Its build step took over 8, because 512 ranges each read from the rows of 200 shards, and the eight store servers were the limit. Fewer shards would have been faster.

## The fourth series

One run at 232493b1 has the changes to [the store's load](store-load.md), [slow workers](slow-workers.md) and [recovery](recovery-warm-up.md). [docs/capacity.md](../docs/capacity.md#200-one-core-workers) has its table.
`weir verify` accepted 887 commits, 181,899,808 records and 192,089,297 rows. The generator's segments took 107, 269 and 509 s for 105, 270 and 510. Each recovery had a fault or a command, and each of the restarts' 11 departures was a planned switch.

| Worst lag, s | Third series | Fourth series | Target |
| --- | --- | --- | --- |
| Upgrade | 17.7, 8.1 | 3.1, 5.9, 5.3 | 5: **missed twice** |
| Rolling restart | 17.2 | 4.1, 5.0, 3.5 | 5 |
| A third of the workers | 9.2, 11.1, 20.9 | 5.3, 5.6, 6.1 | 8 |
| A worker runs 5% of the time | 6.3, 4.2, 7.0 | 3.5, 3.7, 5.0 | 5 |
| Frozen store server | 5.8, 2.4, 2.5 | 8.2, 8.0, 8.3 | 5: **missed** |
| Close | 2.7, 2.7, 2.3 | 2.9, 2.8, 3.4 | 2.5: **missed** |
| Silent worker; silent leader | 5.3, 4.9, 5.0; 6.9, 5.8, 4.8 | Not run | 5 |
| Backfill of 30 s; rescale | 3.0, 3.4, 3.1; 4.6, 4.9 | Not run | 5 |

**The conditions were easier, so the gains are not those of the changes alone.** This shape did not run just before them; `bin/benchmark small-store` has the only like-for-like figures.

- The store's servers had two cores, and sent up to 71 MB/s each on average. Those of earlier series carried about 27.
- Each restart covered a third of the workers, 17 every 25 s, which is twice the specified pace. The third series restarted all, 34 every 18 s.
- A lost third returned after 30 s instead of 17, with its disks, and no loss followed another.
- The workers were two-core machines with one core offline and 8 GiB. Hosts withheld only 2 to 3% of their time.

| Milliseconds since the trigger: 50%, 90%, last | Steady, median of 15 | Slowest with a frozen store server |
| --- | --- | --- |
| Meters aligned | 63, 76, 116 | 46, 55, 81 |
| Meters copied | 67, 85, 135 | 53, 68, 3,217 |
| Feeders aligned and copied | 140, 150, 168 | 3,228, 3,236, 3,261 |
| Uploaded | 390, 504, 542 | 3,560, 3,724, 4,032 |
| Saved | 607 | 4,091 |
| Committed | 823 | 4,427 |
| Store `GET`: median, slowest 1% | 15, 246 | 73, 3,059 |

The workers were 78% idle in that steady phase, and the upload was its longest step: 200 requests at once, with a median of 219 ms. Three workers' logs are missing from these figures.

### What stands in the way

- **A frozen store server is worse than in the third series.** A task that needs one block of the frozen pair waits 3 s for MinIO, and the checkpoint waits for that task. The lag showed two or three such waits in succession.
  That needs a cache that is not full. Here each freeze came about 14 s after a slow worker's tasks had moved, the first while all caches filled, and the others during a verification. The refill is now slower and fewer reads are hedged, which may have added to it; that was not isolated.
- **An upgrade is serial.** In the two that missed, the next version's first trigger came 3.6 and 3.4 s after the savepoint's, against 2.1 s in the one that did not. Their restores took 1.4 and 0.5 s, and their fences 0.9 and 1.0 s.
  The store was not the limit: its slowest read took under 0.5 s. `weir upgrade` took 14 to 21 s, and the verification ended about 100 s after the switch.
- **The close** was not examined. The verification of the previous upgrade was still running in the second and the third.
