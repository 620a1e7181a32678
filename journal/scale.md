# Runs on 14 to 255 machines

The figures are in docs/capacity.md. This entry has the bottlenecks, in the order in which they appeared.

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
Packing a worker's objects into one would remove most of it. Not tried.

## Servers that lose or hide confirmed data

| Event | Cause | Setting |
| --- | --- | --- |
| After a power loss of everything, the last manifest was on none of the 4 MinIO disks | No directory fsync after the rename | `chattr +D` |
| After the next try, no ZooKeeper server started | `snapshot.0` was empty: the ensemble was a minute old | `chattr +S`. `snapshot.trust.empty` would also accept a real loss |
| A store server was silent during an upload; after its return, MinIO answered 404 for confirmed objects | The retry rewrote the name on 3 disks with parity 2, and the fourth had the first attempt with parity 1. Moving that shard away turned the 404 into 200 | `MINIO_STORAGE_CLASS_OPTIMIZE=capacity` |

Weir halted or waited in each case, and its output stayed exact. With the settings, three power losses and one silent store server passed.
Retrying under a new name would not depend on the third setting, but the name is part of the snapshot. Not tried.

## Replay at production rate

The target of 120 s is missed. After the first loss, four checkpoints were published while the oldest uncovered record moved by only 12 s,
so at least one partition hardly advanced. The likely one is the hot partition: under saturation each source gets an equal share, about
6,000 records/s, and it receives 24,000. This was not confirmed from the offsets. The checkpoints of the replay also cost capacity:
each has up to 30 million billing rows, and takes 10 to 25 s to save and publish.

Tried: `--max-drift 15s`, so that the other partitions wait for the slowest. Lag was at least 161 s, and the first alignment took 27 s.
Not tried: credit in proportion to a partition's backlog, fewer checkpoints in the replay, and workers with two cores.

## Replay at production density

The target of 80 s is missed. After the first checkpoint of a recovery, the survivors download the lost worker's history. On one core that
left 0% idle and 4% for tasks, and the lag grew from 83 to 160 s over three losses. Downloads now pause so that they take a fifth of the
cores: the replay then caught up within a minute, with a lag of 93 s. That run also had the earlier first checkpoint, one worker less,
and busy brokers, so it does not isolate the gain. The cost is five times as long with remote reads on a one-core worker; from five cores
up nothing changes. With 1% late readings and a 4-server MinIO, the replay of moved tasks was slower than the load for 35 s, probably because of remote reads.

## Mistakes in the runs

- A fault that was armed too late fired in the next phase, and the halt cost five minutes, so most faults of the test scale ran twice or once, not three times.
- The brokers ran out of disk in the last minute of the production rate run, which ended the density run before its last loss.
- Six machines disappeared unplanned, which added faults to other phases.
- Restarting the coordinator and all workers together moved the density job's tasks to other disks.
