# Runs on 14 to 314 machines

The figures are in capacity-60s.md. This entry has the bottlenecks, in the order in which they appeared.

## Copying a savepoint

One worker read and wrote every object in turn. At the 40 MB/s of a one-core machine, 125 GB would take over an hour (not run).
`ObjectStore.copyObjects` now uses S3's CopyObject, 32 at a time: 32 GB in 99 s, 125 GB in 383 s. Continuing a job in place with a new
input and output would need no copy, but would have to reset the published checkpoint, which is part of the safety argument.

## The exchange collapsed at 204 workers

Aging ran at 1.0 to 1.3 million records/s on 204 cores, no faster than twice the rate of 4 workers.

Wrong guess: the 10-minute drift limit, which makes all partitions wait for each other in each 15-minute round. `--max-drift 12h`
alone changed nothing (1.2 million/s). The flag stays, because the limit binds once the real cause is gone.

The slowest worker spent 7% of its core in tasks, and the rest in the network and the compiler. A window holds 150 ms of its channel's
drain rate. With 1,280 channels into a worker that is about one record, so each record cost a frame and a credit frame. That lowered
the drain rate, and kept the windows small. A minimum window in bytes would break the time bound for slow functions, so it was not tried.

From 12 workers up, batches and credits now wait up to 0.5 ms for each worker, in one timer, and the window's target grows by four
such delays. Barriers do not wait. With `--max-drift 6h`: 4.7 to 6.5 million/s. Six workers with 8 cores each reach 8 million/s,
so many small workers remain far less efficient.

Not fixed: the initial window of 8 KiB is 16 million records over 262,144 channels, so the first barrier after a start can take 10 s.

## False failures at a cold start

- A link was declared dead, because its stall counter included 6 s of TLS handshakes before the 5 s acknowledgement delay. The counter now restarts at the peer's HELLO.
- Once, while 204 workers were restarted under a saturated job, one was silent for 3 s. Not fixed, and not seen under load.

The metadata reads of 204 workers, which were suspected, take 9% of a ZooKeeper core. They were left alone.

## Checkpoint time is requests

At test scale, alignment takes 0.7 s and the upload 1.6 to 3.2 s, for only 100 MB: 3,300 objects, three in sequence for each store.
Bundles of a worker's small objects (`69b60a0`) cut the upload to 0.7 to 2.3 s, and trigger to save from 2.2-3.3 s to 1.4-2.8 s.
The second run also had 24 store servers instead of 8, so it does not isolate the gain.

## Servers that lose or hide confirmed data

| Event | Cause | Setting |
| --- | --- | --- |
| After a power loss of everything, the last manifest was on none of the 4 MinIO disks | No directory fsync after the rename | `chattr +D` |
| After the next try, no ZooKeeper server started | `snapshot.0` was empty: the ensemble was a minute old | `chattr +S`. `snapshot.trust.empty` would also accept a real loss |
| A store server was silent during an upload; after its return, MinIO answered 404 for confirmed objects | The retry rewrote the name on 3 disks with parity 2, and the fourth had the first attempt with parity 1. Moving that shard away turned the 404 into 200 | `MINIO_STORAGE_CLASS_OPTIMIZE=capacity` |

Weir halted or waited in each case, and its output stayed exact. With the settings, three power losses and one silent store server passed.

The third setting was not enough. With no fault at all, a burst made uploads time out. One was retried under its name 10 s later and confirmed;
afterwards all four disks had its data and `xl.meta.bkp`, but no `xl.meta`. The savepoint could not be copied until that file was put back by hand.
Since `e1661a5` no name is written twice. The three silent store servers after that passed, but still with the setting.

## Replay at production rate

Lag through a loss was 178 s, and 130 to 157 s, against a target of 120. The saved watermarks and offsets gave the cause: 50 s into one replay,
the mean partition had advanced by 110 s of input and the slowest by 29 s; in the other replay it was 84 s against 14 s. Saturated sources get equal shares,
and the hot partition has six times the traffic. Each of the early checkpoints cost up to 30 million rows and lowered the lag by a few seconds.

| Option | Verdict |
| --- | --- |
| `--max-drift 15s` | At least 161 s. It came with a restart, so the cause is unclear. It would also slow every backfill |
| Credit in proportion to the backlog | Not built. It needs the backlog from every connector, and the initial windows decide the first seconds anyway |
| Pace by the fraction of the backlog that is read | Not built. With the drift limit, two partitions could wait for each other |
| A drift limit for the replay, which starts at a twelfth of the interval and grows by a quarter of the slowest partition's advance (`DriftLimit`) | Kept. It needs no new message, and the slowest partition never waits. Input without event time gets no help |
| A first interval of a third of the recent time from trigger to publication | Kept. It is 4 to 8 s at this rate, and changes nothing while checkpoints take under 1.5 s of a 10 s interval |
| More queue time when over 256 channels share a worker, up to a sixtieth of the interval | Kept. By arithmetic a window held five records, so each one cost a batch and a credit |

The three kept changes ran together (`850f5ea`), on 24 brokers and store servers instead of 8, so no gain is isolated: 109.8, 98.8 and 94.4 s, with
1,650 million records exact. At the second checkpoint of the first replay, the slowest partition had advanced by 51 s and the mean by 67 s.

**A wrong guess** led to the queue time. Aging with 512 tasks on 4 workers ran at 0.6 million records/s, and the change did nothing for it.
A profile showed cold reads: `--max-drift 12h` had kept 48 rounds of windows open, more than the state memory. With 1h and more memory it ran at 4.7 million/s.

## Publishing is round trips

That run missed the steady target: 95.7 s at the close, and 94.3 s once without one. Uploads took 13 to 20 s instead of 3 s in three checkpoints, each while another job
stored over 4 GB on the same servers; hundreds of requests timed out and were repeated. Publishing took 12 to 21 s regardless. A broker handles one request of a connection
at a time, each waits for replication, and a partition's 21 MB were about 330 chunks. Chunks of up to 960 KiB, before compression, brought it to 7 to 10 s.
With those, the faster record path and a store of its own, lag was 70 s, 86 s at the close, and 87 to 95 s through a loss.

## Replay at production density

Lag was 83 to 160 s against a target of 80. After the first checkpoint of a recovery, the survivors downloaded the lost worker's history, which left 4% of
their one core for tasks. A fifth of the cores for downloads gave 93 s. Downloads now also wait for the replay and for checkpoints.
With that and the drift limit: 74, 71 and 78 s. The second and third peaks of a replay are as high as the first, so there is little margin on six workers.

## Restarted workers slow a recovery

At test scale, a recovery took 0.8 to 0.9 s, but 8.5 to 13 s if it took in ten restarted workers, which each opened 200 TLS links. Their cold code then held
the first alignment for 5 to 8 s. They did not even lower the highest task count, which is 3 from 171 workers up. `TaskPlacer` now leaves such workers out.
Five later recoveries beside spare workers took 1.1 to 3.0 s. Another fell below 171 workers, needed the spares, and took 10.5 s.

## A replay that ended too early

After some recoveries, the checkpoint that should have ended the replay left a partition 12 to 32 s behind. The next came a whole interval later, and a fault
at that one gave 121 s. The likely cause: a partition counted as caught up for good once it had reached its end, which the initial windows allow within a second.
`CatchUpTracker` now requires all partitions to have been at their ends within a twelfth of the interval. The worst of the later replays ended 14 s behind at production rate,
which is its checkpoint's duration, and 7 s at test scale.

## Intake collapsed after a congestion

After a cold start at `2dc0739`, every source was out of credit, every task was idle, and intake stayed at 20,000 to 50,000 records/s for 40 s. Lag reached 178 s.
From the code: a congestion signal shrinks a window to 64 bytes, but up to 2 KiB that had requested no credit still counted as in flight. So the first record on each of
512 channels stopped the source for a round trip, and as an overdraft it also cut the read size to one record, which made those stops sequential.
Such bytes are now exempt. The next cold start caught up within 13 s, with half the backlog.

## Still open

- **The initial windows.** They admit 13 million records within 3 s, ahead of the first barrier. With warm caches those drain in 1 to 4 s. With all caches empty,
  remote reads limited the job to 0.5 million records/s, the first alignment took 22 s, and lag was 96 to 99 s. Next: divide the initial window by the channel count.
  Also, the download pause of two minutes restarts at each recovery, so frequent faults keep the caches empty.
- **False suspicion at a cold start.** One of 202 workers was silent for 3 s while it opened its links; they share one thread with the leader's connection. A worker may now
  be silent for longer in the 20 s after its first deployment. One cold start since then was clean, which proves little. The aging job, with 128 tasks and an 8 GB heap
  on each worker, also lost workers to silence several times; collector pauses are the suspect.
- A silent store server costs a checkpoint about 21 s, which equals three request timeouts, and a silent broker 14 s.

## Mistakes in the runs

- A fault that was armed too late fired with the next one, twice. Once that made 20 lost workers out of 10.
- The brokers ran out of disk in the last minute of the first run at production rate.
- Nine machines disappeared unplanned, which added faults to other phases.
- Restarting the coordinator and all workers together moved the density job's tasks to other disks.
- `weir cancel` deletes the workers' caches. That undid most of nine minutes of downloads before the second density run.
- The last run was stopped during its third paused worker, so that lag is unknown.
