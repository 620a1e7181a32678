# Lag through the loss of a worker

**Problem.** At the baseline, one run on a loaded machine gave a worst lag of 12.2 s without a fault (target 12), 13.2 s through SIGKILL (14) and
19.9 s through SIGSTOP (17), and a pause of 203 ms (50). Nothing had run with more than 1.8 GB of state.

**Result.** With 29.8 GB the three lag targets hold, and a recovery takes as long as with 3 GB. **The pause misses its target**: the worst of each run
was 182 to 343 ms at `ea4eefa`, and is 57 to 127 ms at `51a5eff`.

## Runs at 3 GB and 30 GB

Commit `ea4eefa`, on an otherwise idle KVM guest with 32 AMD EPYC vCPUs. 3 million meters at 200,000 events/s, 4 workers and 2 coordinators on 16 vCPUs,
a 10 s interval, one Kafka broker and MinIO on 8 others. The two sizes ran alternately, and these are all the runs.

```sh
bin/benchmark failure --aged-windows 750 --cores 24 --save-aged /dev/shm/aged -- --parallelism 16     # 70 windows for 3 GB
bin/benchmark failure --aged-windows 750 --from-aged /dev/shm/aged --late 0.001 --fault kill,stop --warmup 15s --fault-after 57s --duration 105s
```

All meters' windows close at 45 s. At 60 s a worker is killed between its upload and its acknowledgement, and loses its disk. It starts again and gets its tasks back
at 78 s. At 89 s it is stopped at the same step. `weir verify` accepted all 21,028,156 events of each run, with late readings all over the history.

| | 2.98 GB, 210 million windows | 29.78 GB, 2,250 million windows | Target |
| --- | --- | --- | --- |
| Worst steady lag, s | 11.1, 11.1, 11.1 | 11.1, 11.1, 11.2 | 12 |
| Worst lag through SIGKILL, s | 12.4, 12.3, 12.6 | 12.2, 12.3, 12.5 | 14 |
| Worst lag through SIGSTOP, s | 15.5, 15.2, 15.1 | 16.2, 15.3, 15.0 | 17 |
| From SIGKILL until all tasks ran, s | 0.61, 0.70, 0.75 | 0.60, 0.57, 0.71 | 3, and within 25% |
| From SIGSTOP until all tasks ran, s | 3.4, 3.3, 3.5 | 3.8, 3.6, 3.4 | |
| Trigger to save: worst steady, ms | 656, 645, 680 | 748, 613, 748 | 2,000 at p99 |
| Trigger to save: first under load, ms | 1,715, 1,430, 1,571 | 1,586, 1,720, 1,591 | |
| Pause: least and worst steady, ms | 60-302, 138-263, 73-182 | 107-343, 75-320, 77-310 | **50** |
| Pause: first under load, ms | 1,021, 610, 917 | 737, 777, 827 | **50** |
| Uploaded: ordinary checkpoint, MB | 75-77 | 72-73 | The same |
| Uploaded: with 3 million new timers, MB | 113-114 | 108-110 | The same |
| Uploaded: at the window close, MB | 199 | 191 | The same |
| Engine CPU, s | 248, 247, 252 | 308, 258, 281 | |
| Aging on 24 vCPUs, s | 40 | 285 | |

What these runs do not show:

- **All storage was tmpfs**, on one machine. A remote store adds its latency to the upload, the restore and the first late reads.
- A run has four steady checkpoints, too few for a 99th percentile. None of all 85 checkpoints took more than 1.72 s.
- Uploaded bytes are state, with compaction and without staged output. Changed bytes were not counted; by arithmetic an ordinary checkpoint changes 2 million rows of 69 bytes, 138 MB.
  The runs are too short to include the long-term cost of compaction.
- Only 0.1% of readings were late. The host withheld 24 and 43 vCPU-seconds in the first run of each size, and under 3 in the others.

One later run at `20bd83f`, with the final JVM options, no aged state, and tests running beside it (load average 11 to 15): steady lag 11.3 s, 12.3 s through
SIGKILL, 15.7 s through SIGSTOP, and a worst steady pause of 396 ms. Its output was verified.

## Beside the baseline and Flink, on an idle machine

The machine and load are as above: 3 million meters at 200,000 events/s, a 10 s interval, 16 vCPUs for the engine, storage on tmpfs, and a close of all windows
before the faults. The engines ran one after the other, not alternately. These are all the valid runs.

| | Weir `51a5eff` | Weir `baseline` | Flink 2.2.1, RocksDB | Target |
| --- | --- | --- | --- | --- |
| Aged windows, million | 2,280 | 2,250 | 210 | |
| State in a checkpoint, GB | 30.2 | 29.8 | 2.8 to 4.2 | 30 |
| Worst steady lag, s | 10.9, 11.0, 10.9 | 11.2, 11.1, 11.0 | 11.7, 11.7, 11.5 | 12 |
| Worst lag through SIGKILL, s | 12.0, 12.1, 12.1 | 11.9, 12.3, 12.0 | 23.6, 15.8, 23.0 | 14 |
| Worst lag through SIGSTOP, s | 14.8, 15.1, 15.2 | 15.6, 16.0, 15.3 | 23.9, 19.0, 24.2 | 17 |
| From SIGKILL until all tasks ran, s | 0.53, 0.60, 0.52 | 0.62, 0.54, 0.51 | 3.2, 2.7, 2.7 | 3 |
| From SIGSTOP until all tasks ran, s | 3.1, 3.4, 3.5 | 3.3, 3.6, 3.5 | 5.4, 5.1, 6.0 | |
| Trigger to save: worst steady, ms | 634, 687, 655 | 732, 744, 651 | 1,716, 1,803, 1,552 | 2,000 |
| Pause: worst steady, ms | **57, 127, 68** | 203, 194, 215 | | **50** |
| Engine CPU, s | 253, 259, 242 | 283, 275, 273 | | |

**A wrong guess: that the baseline misses the lag targets.** On an idle machine it meets all three at 30 GB; its earlier misses came from the machine's load.
The later changes gain about 0.5 s through SIGSTOP, and nothing through SIGKILL.

- Weir ran the two commands above, with `--aged-windows 760 --cores 28` at `51a5eff`. The baseline's engine ran under the later benchmark sources. All six outputs were verified.
- At `51a5eff` the pause still misses. The checkpoints at 10, 20, 30, 40 and 50 s paused for 97, 57, 21, 48 and 13 ms; 126, 70, 19, 127 and 20 ms; and 78, 68, 16, 68 and 12 ms.
  The 27 after SIGKILL paused for 1 to 52 ms. That commit still scanned for old runs in the pause; see snapshot-pause.md. The worst trigger to save of all, the first under load, was 1,020, 1,146 and 877 ms.
- Flink ran the hand-tuned job of earlier-performance.md on 4 TaskManagers with 4 slots, 4 GiB of heap and 4 GiB of managed memory each, with incremental checkpoints, local recovery,
  spare TaskManagers that were already running, and Weir's 3 s heartbeat timeout. RocksDB was chosen because earlier single runs with this much state had the heap backend
  at 15 s steady and 30 to 34 s through SIGKILL. Aging through Kafka took 167 s, so 30 GB was not tried.
- Flink's three figures are three cycles of one job, each with 24 million events, a window close, and both faults. A signal came 0.5 to 0.7 s after a trigger, and that checkpoint
  never completed. An independent lag monitor compared published counts with the input ten times a second, and agreed with Flink's log within 0.1 s. The counts matched after each cycle;
  the rows were not checked. Flink had no late readings in the aged windows, and wrote checkpoints to a directory instead of MinIO. The `overload` case ran on two other vCPUs.
- Flink's spread comes from its random delay of up to one interval before the first checkpoint after a restart.
- Three earlier Flink runs are invalid: the script started the load before the aging had ended. Two reached lags of 128 and 160 s, and the third timed out.

## Against the baseline, on a loaded machine

These ran **on a machine with a load average of 46 to 69**, without aged state. The two commits ran at the same time on the same cores, so compare within a pair only.
`bin/benchmark failure --fault FAULT --worker-memory 5g --warmup 15s --fault-after 25s --duration 45s`; all output was verified.

| | `baseline` | `921fa1c` |
| --- | --- | --- |
| Worst lag through SIGKILL, s | 13.9, 14.3, 15.0 | 13.8, 14.2, 15.0 |
| Worst lag through SIGSTOP, s | 17.4, 18.7, 19.0 | 16.8, 17.7, 17.5 |
| Worst steady lag in those six runs, s | 11.9, 11.6, 17.4, 11.0, 14.8, 14.0 | 11.6, 11.5, 14.7, 11.5, 11.7, 11.3 |
| Pause of their one steady checkpoint, ms | 548, 306, 415, 255, 631, 245 | 511, 450, 834, 473, 628, 380 |

The lag through SIGSTOP fell by 0.6 to 1.5 s, and that through SIGKILL did not change. Under such load both commits miss the targets.
The pause, in a process that is still warming up, **did not improve, and was longer in four pairs**. `921fa1c` also has other JVM options and another thread pool
than `ea4eefa` (journal/throughput.md); the cause was not isolated. Flink was not run beside these, because the load would have decided the result.

## The first checkpoints after a recovery

The lag is worst just before the first commit after the fault. A silent loss spends 10.4 s on the lost checkpoint and 3 s on detection, so under 4 s are left.
The baseline waited up to 2 s for the replay, and then a whole interval unless the replay caught up. Now the first interval is 0.5 s, and each next one doubles.
Replay is many times faster than the input, so even a short one covers the oldest seconds, and its checkpoint is small.

- In the runs above, the second commit after SIGKILL came 0.2 to 0.3 s after the first, at a lag of 9.1 to 11.3 s. The ramp was not measured by itself.
- It has a limit. On a loaded machine the first checkpoint once covered less than a second of some partition: the lag was 13.5 s before it and 13.9 s before the second.
- Detection stays at 3 s. A shorter timeout would mistake more collector pauses for losses, and the target holds without it.

## The pause

The pause is the wall time from alignment to the end of the freeze, in the slowest task. Each task has 125,000 changed keys, and runs a billing callback for each.

| Step | Finding |
| --- | --- |
| Merge upserts from callbacks after the barrier, off the task thread | Kept. It also removed the allocation of the next table, which followed the measured pause. Not measured by itself |
| Profile after that, loaded machine | Callbacks 37%, copying rows 31%, two scans for retirement 30%. The guess that callbacks dominate was wrong |
| One scan for retirement | Kept. Not measured by itself |
| Profile by compiler tier | Compiled by C2, a pause costs 22 to 39 ms of CPU. In the first four checkpoints it costs 60 to 115 ms, mostly in interpreted and C1 code |
| `sun.misc.Unsafe` instead of `MemorySegment` | 98 against 102 CPU-seconds for aging, in one concurrent pair. Rejected; its effect on cold code was not measured |
| More tasks | Not tried. Tasks share the worker's threads in slices, so four times the tasks would each pause about as long |

Warm pauses of 60 to 160 ms are well above their CPU time. Two suspects remain, and neither is proven. A young collection must copy the worker's 500,000 retained
billing rows; on the loaded machine those collections took 13 to 227 ms. And the first tasks to finish start their uploads on the cores that the others still need.
A firm bound of 50 ms needs a different design: callbacks and the copy done key by key while input continues, before a key's first change after the barrier.

## Aging

The baseline aged 1.7 million windows a second, which suggested a slow path. The profile is flat: timers 29%, records 23%, upload 9%, the source 6%, and index
and row cache misses are the largest leaf, at 16%. That path was left alone: the idle machine aged 7.9 million a second on 24 vCPUs,
so the baseline's figure mostly showed its loaded machine and its short run.

## The benchmark

- `--save-aged` keeps Kafka, ZooKeeper, MinIO and the workers' disks after the fork from the history job. `--from-aged` hard-links the immutable files, so each run starts
  with warm disks and copies nothing. A fork in every run would copy 30 GB and download it again.
- A fixed 24 s between two faults was wrong. After a slow rebalance the SIGSTOP hit the replay's first checkpoint and gave a flattering 13.7 s. The second fault now waits
  for the rebalance. That run, at 3 GB with a load average of about 60, had a steady lag of 13.1 s and 13.9 s through SIGKILL.
- Two profiled runs without aged state or a fault, on the same loaded machine, had steady lags of 12.3 s and 12.1 s.
