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
