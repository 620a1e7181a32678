# State: scenarios on the real engine

Real processes, Kafka and MinIO; `weir verify` accepted all output of every run below. See `state-layout.md` for the machine.

## Bytes uploaded

    bin/benchmark failure --fault none --aged-windows 75 --duration 150s --late 0.01 --worker-memory 4g

With 3 million meters, 200,000 events/s and 3.2 GB of state, an ordinary checkpoint uploaded 64 to 85 MB. It changes 2 million rows of
69 bytes, 138 MB by arithmetic, so the ratio is 0.5 to 0.6. The checkpoint that closed all windows uploaded 200 MB, for those rows, 3 million
windows and their timers. `recovery-lag.md` has the same comparison at 30 GB.

With 360,000 meters that all change, 25 MB, an ordinary checkpoint uploaded 11 to 13 MiB, both at 1.9 GB and at 16.0 GB of state.

Not seen in these short runs: every 16th window, packing rewrites 16 windows of history at once. By arithmetic that is 650 MB at
3 million meters, once in 1,440 checkpoints. That checkpoint is then far above 1.5 times its changes, and the mean rises by under 1%.

## Late readings on a small worker

`benchmarks/state/late-reads`: one worker with `--worker-memory 4g` and 4 tasks; 1,188 million windows (360,000 meters, 3,300 each) in
16.0 GB; 156,000 events/s and 1% more that are late, over the whole history. Halfway the worker is killed, and restarts on an empty disk with
30 ms added to each store request. No kernel limit was set. Instead the resident size was sampled, and the large cache files were dropped from the page cache every second.

| | Load average 55 | Load average 90 to 115, earlier build |
| --- | --- | --- |
| Highest resident size | 2,122 MiB | 2,673 MiB |
| Holds the rate before the restart | Yes | Yes |
| Slowest checkpoint before the restart, trigger to save | 1.4 s | 1.6 s |
| Recovery, with the start of the JVM | 4.3 s | 9.6 s |
| Slowest checkpoint after the restart | 1.9 s | 3.7 s |
| Backlog cleared after the restart | In about 30 s | Not before the load ended |
| Disk cache complete again | In 90 s | A fifth in 85 s |

In the second column the new JVM started at 19,000 events/s and needed over a minute to reach the input rate. A profile of a smaller run shows
a third of the CPU after a restart in the S3 client, for the range reads of late readings.

## Soak

`benchmarks/state/soak`: 3 workers, 4,000 meters, 38.8 million records, 101 days of event time and 4,152 checkpoint numbers in 10 minutes. A worker
was killed 15 times, half of them with its disk. For 200 s, 30% of the uploads failed (7,346 in all). One worker was never killed.

| After retention was reached | Days 37 to 67 | Days 71 to 101 |
| --- | --- | --- |
| State, MB | 197 to 253 | 198 to 288 |
| Resident size of the surviving worker, MiB | 401 to 561 | 417 to 509 |
| Its file handles | 231 to 292 | 231 to 283 |
| Local disk of all workers, MiB | 193 to 358 | 190 to 374 |
| Snapshot store, MiB | 246 to 566 | 288 to 936 |
| Objects | 612 to 5,072 | 1,525 to 19,326 |
| Largest root, KiB | 16 to 21 | 20 to 23 |
| Recovery, ms | 293 to 682 | 334 to 712 |
| ZooKeeper's directory, MiB | 3.1 to 4.1 | 4.3 to 7.2 |

An earlier build gave the same picture, with recoveries of up to 1.5 s. Three rows need an explanation:

- **State** is a sawtooth, because retention drops whole runs. At this small size, one packed run covers about 17 days.
- **Objects** are nearly all garbage: ten checkpoints a second create 250 objects a second, and the collector may pause for a minute. The
  count reached 17,500 before retention too. The first column is lower only because failed uploads slowed the checkpoints.
- **ZooKeeper's directory is not flat within this run.** Its transaction log grows by 1.8 KB for each checkpoint, and is purged only when
  ZooKeeper takes a snapshot, which it did not reach.

## Object count

One task with 5,860 keys, as at 3 million meters and 512 tasks, held 3,360 windows in 35 objects (`run restore --keys 5860 --windows 3360`).
That makes about 18,000 for the job. With 187,500 keys, 500 windows took 70 objects.

## Little memory

The meter job with 400,000 meters on `--state-memory 12m`, killed once and resumed at another parallelism, stayed exact.
So did `run job --memory-mib 128 --rescale 7`.

## Again, with bundles and compaction in steps

`state-uploads.md` has the uploaded bytes, now with counted changes.

**Late readings, with a kernel limit** (`MEMORY_CGROUP=DIR benchmarks/state/late-reads`, `c5cde85`). The worker's cgroup had 4 GiB, page cache
included; it reached that limit, and nothing was killed. The load average rose to 70 after the restart.

| 16.0 GB, 156,000 events/s, 1% late | Before the restart | On an empty disk, 30 ms added |
| --- | --- | --- |
| Holds the rate | Yes | Yes; running after 3.6 s, caught up after about 40 s |
| Slowest checkpoint, trigger to save | 0.9 s | 2.3 s |
| Highest resident size | 1,765 MiB | 1,920 MiB |
| Disk cache | Complete | Only a quarter after 90 s; downloads wait 20 s and share the loaded cores |

**Soak** (`3ee3e28`): 5,199 checkpoints, 101 days, 15 kills. The collector used to idle for nine times its last duration. That duration
grows with the garbage, so one slow collection made the next one slower. It now starts after ten checkpoints at the latest, and bundles
leave it less to delete; the two were not measured apart. The embedded ZooKeeper now takes a snapshot after at most 1,000 writes.

| After retention was reached | Days 37 to 67, 30% failed uploads | Days 70 to 101 |
| --- | --- | --- |
| Objects, sampled each second | 105 to 291 | 120 to 271 |
| Snapshot store, MiB | 201 to 251 | 200 to 272 |
| Resident size of the surviving worker, MiB | 401 to 494 | 422 to 539 |
| Its file handles | 245 to 287 | 231 to 285 |
| Local disk of all workers, MiB | 194 to 337 | 200 to 383 |
| Largest root, KiB | 16 to 19 | 15 to 20 |
| Recovery, ms | 203 to 419 | 279 to 398 |
| ZooKeeper's directory, MiB | 1.2 to 1.7 | 1.3 to 1.9 |

**Against RocksDB** (`run job --memory-mib 128`, `3ee3e28`, alternating, load average 10 to 37). All rows were exact.

| Store | Records/s | CPU µs/record | Snapshot, MB |
| --- | --- | --- | --- |
| This one | 190,174; 201,350; 169,210 | 14.51; 14.28; 13.63 | 1,424; 1,412; 1,397 |
| RocksDB | 86,364; 75,011; 87,498 | 38.39; 38.32; 36.54 | 873; 840; 876 |
