# The baseline

The baseline is commit `a58c177`, tagged `baseline`: the first that runs the meter job end to end on a cluster and has `bin/benchmark`.

| Figure | Value |
| --- | --- |
| Events per CPU-second, draining 64 million events on 8 cores | 769,000, 689,000 and 631,000 |
| Trigger to save, at 200,000 events/s | 0.61 s at the median, 1.43 s at worst |
| Worst steady lag | 12.2 s |
| Worst lag through `kill -9` | 13.2 s |

The machine was a KVM guest with 32 AMD EPYC vCPUs and 125 GiB, and Temurin 25.0.3. **Other builds and tests ran on the same cores**, with a
load average from 39 to 68, so wall times are inflated and CPU times are noisy. To compare a later commit, run the same command on
both commits, alternately, on a quiet machine. `weir verify` accepted the output of every run below.

## Drain

`bin/benchmark drain --rounds 64`: 1 million meters, 64,018,999 events, 8 cores, Kafka to Kafka, a 10 s interval. Start-up and JIT
compilation count, and are a large part of a run this short. The 256-round default was not run.

| Engine | Wall s | CPU s | Events/s | Events per CPU-second |
| --- | --- | --- | --- | --- |
| `weir run` | 15.5 | 83.3 | 4,121,000 | 769,000 |
| `weir run` | 29.3 | 92.9 | 2,182,000 | 689,000 |
| `weir run` | 33.3 | 101.4 | 1,921,000 | 631,000 |
| `--workers 4`, with the coordinator and ZooKeeper | 49.0 | 188.5 | 1,306,000 | 340,000 |

## Failure

3 million meters at 200,000 events/s, 4 workers and 2 coordinators on 16 cores, MinIO, a 10 s interval. The worker is lost after it has uploaded
a checkpoint and before it acknowledges it, and its disk is deleted. One run each. Phases are the median and the maximum before the fault.

| | `bin/benchmark failure` | `... --fault stop --aged-windows 40 --late 0.01 --duration 120s` |
| --- | --- | --- |
| Events | 60,020,098 in 5 minutes | 24,247,948 in 2 minutes |
| State in a checkpoint | 0.25 GB | 1.80 GB, with 120 million aged windows |
| Steady lag: median, worst | 6.1 s, 12.2 s | 7.1 s, 12.5 s |
| Worst lag through the fault | 13.2 s (SIGKILL) | 19.9 s (SIGSTOP) |
| From the fault until all tasks ran | 1.1 s | 3.9 s |
| Alignment | 183 ms, 295 ms | 296 ms, 399 ms |
| Pause | 203 ms, 350 ms | 305 ms, 707 ms |
| Upload | 362 ms, 1,176 ms | 582 ms, 827 ms |
| Trigger to save | 607 ms, 1,426 ms | 950 ms, 1,190 ms |
| Publication | 352 ms, 954 ms | 798 ms, 1,545 ms |
| Uploaded for each checkpoint | 73 MB, 189 MB | 87 MB, 189 MB |
| Events per CPU-second | 136,000 | 95,000 |

- A live event costs far more than a drained one. With a reading every 15 s and a checkpoint every 10 s, each event also makes one billing
  row and one changed row in a snapshot.
- The pause includes the checkpoint callbacks that build about 125,000 billing rows in each task.
- After the silent loss, the first checkpoint did not cover the backlog: the lag was 18.4 s before it and 19.9 s before the second one.
- Aging took 70 s for 120 million windows, at about 14 bytes each. At that rate 30 GB needs about 700 windows of each meter and 20 minutes.
