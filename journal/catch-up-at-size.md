# Does every backlog end at 200,000 events/s with 30 GB of state?

Independent faults had run only at low rates with small state. `benchmarks/catch-up` runs the meter job from an import of 3 million meters with 750 windows each (28.4 GiB),
on 20 workers with 384 MiB of heap and 256 MiB each of state memory and disk cache. Parallelism is 40, the interval 2 s, and MinIO answers after 20 ms.
Billing goes to PostgreSQL with four writers, usage to Iceberg every 10 s, and the rest to Kafka. The input has `--dirty 0.02 --late 0.001` and a skew of 0.01.

One run at c79fcbae, on 14 cores that other work also used (load average 65 to 125 on 32 cores). So the times show what ends, and are no benchmark.
The lags are those of the status, and a sink counts as caught up below 25 s.

| Phase | Worst lag of Kafka; PostgreSQL; Iceberg, s | Caught up |
| --- | --- | --- |
| Start, with the first bill of each meter | 22; 40; 26 | Within 80 s |
| The store is frozen for 30 s | 35; 47; 41 | 22 s after its return |
| PostgreSQL and the catalog are frozen for 90 s at a close, and a worker is lost with its disk 5 s after their return | 7; 117; 97 | 39 s after their return |
| A storm of 300 s, in which the output broker is frozen for 60 s and a worker is then lost | 447; 457; 447 | 450 s after the storm |

No process ended by itself, and the only recoveries were the two losses and the two returns. `weir verify` accepted all 441 commit records of the three sinks, for 239.6 million records and 69 million rows.
Copying and verifying the import took 69 s.

## The storm is too slow here

During the storm's records the job processed 190,000 to 310,000 events/s of the 400,000 that arrived, so its lag grew until it had passed them. The load had ended by then.
The 37 million ordinary records behind them took about 30 s, so the lag would also have fallen under the load, but this run does not show that.

Sources were out of credit all the time, and the meter tasks 22 to 53% busy, with about 1,400 reads a second at the store. MinIO, its delaying proxy and PostgreSQL used six of the cores.
A smaller run later showed [two causes](transient-queues.md): a burst for one task stopped all sources, and the store served too few reads.

The checkpoints in that backlog were 15 to 30 s apart, by design. Each sample of them took 1 to 2.3 s from its trigger to its save.

## Not covered

One broker for each side and one MinIO server, no TLS to them, no loss of the leader, and no full store.
