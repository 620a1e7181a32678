# Restoring during the timeout, and a new leader's first attempt

## The serial steps

Milliseconds, on 128 two-core workers at 2 million events/s with 72 hours of history, at `bc513d5b`. Each column is one event, on hosts that paused some workers for hundreds of milliseconds.

| Step | Silent worker | Silent leader | Upgrade | A group of workers leaves |
| --- | --- | --- | --- | --- |
| Age of the saved checkpoint at the fault or the decision | 1,780 | 785 | 3,881 | 537 |
| Detection, or the preparation | 1,485 | 1,341 | 1,152 | |
| Epoch and deployment | 56 | 451 | 1,201 | 50 |
| Restore, until the last worker | 560 | 1,903 | 467 | 336 |
| [Replay](first-checkpoint.md#the-pace-and-the-size-of-the-target) until the first trigger | 1,001 | 1,009 | 999 | 506 |
| First save | 733 | 1,719 | 1,146 | 633 |
| Its publication | 773 | 737 | 939 | 961 |
| Beside those, the [fence](kept-connections.md) | 406 | 833 | 1,100 | 1,335 |

One run of each build on one machine, with three workers and 20 ms to the servers, shows the same steps at `0b59c3e9` and `bc513d5b`. The checks between those commits added no wait that stands out. The worst lags were 3.8 and 4.1 s through a silent worker, 3.0 and 3.3 s through a silent leader,
3.0 and 3.4 s in an upgrade, and 2.4 s for both in a rolling restart. Other work shared the cores, so differences of that size may be noise.

## Loading during the timeout

No checkpoint can complete while a worker is silent, so the others are idle. Two ticks before its timeout, the leader places the tasks without it, and each worker loads their rows from the saved checkpoint (`RecoveryWarmUp`). If the worker answers, they free the rows, and nothing rolls back.

| Option | Verdict |
| --- | --- |
| A shorter timeout | Rejected. Workers of that run answered up to 1 s late, and a false suspicion costs a rollback |
| Load only the silent worker's tasks | Not built. Survivors took a median of 0.15 s, and the slowest of them as long as the moved tasks |
| **Load all tasks, without history** | Chosen. The next attempt waits up to 1 s for a load that has begun, instead of repeating it |

**The cost:** a pause that ends in the last half second of the timeout makes every worker load its rows once, from its disk if it has them. A worker that uses over a quarter of its state memory does not take part, and neither does a job that is warming up for a switch.

## A new leader

- **It forgot which workers the job had left.** All connected workers got tasks, also three that the previous leader had found slow. One of them read 15 MB in 1.5 s, and the first alignment took 1.3 s.
  Each worker now reports its last epoch. If all workers of the last attempt are there, the job keeps them and its primary, and the others join by a planned switch. If one is missing, spares replace it after a wait of at most two ticks. Only the simulator has run that (`PlacementTest`).
- **It loaded about 1,000 classes in its first two seconds,** three quarters of them lambdas and their forms. The start-up cache did not fit a coordinator's object layout. With a second cache it loads 280. The cache takes 50 MB, and a build creates both at once.
  A rehearsal with a private job, as for workers, was not built, because a coordinator has no directory.

## Results

Three alternating runs on an idle machine with 32 AMD EPYC cores, with both loads at once on separate cores. All output was verified, and no recovery was without a fault.
The new build has all changes of this entry, [first-checkpoint.md](first-checkpoint.md#the-pace-and-the-size-of-the-target) and [kept-connections.md](kept-connections.md), and some to the steady publication and to slow workers. No run isolates one, but the steps do.

```sh
bin/benchmark failure --skew 0.01 --dirty 0.02 --warmup 8s --close-after 800s --fault stop --fault-worker worker-2 --fault-after 14s \
  --operation upgrade,leader --duration 60s --workers 4 LOAD --checkpoint-interval 1s
# Light: --cores 6 --worker-memory 1g --meters 75000 --rate 5000 --partitions 8 --link-delay 10ms -- --parallelism 8
# Heavy: --cores 8 --worker-memory 4g --meters 1500000 --rate 200000 --partitions 16 --link-delay 5ms -- --parallelism 16
```

| | Light, `bc513d5b` | Light, new | Heavy, `bc513d5b` | Heavy, new |
| --- | --- | --- | --- | --- |
| Silent worker: worst lag, s | 3.71, 3.66, 3.51 | 3.33, 3.31, 3.48 | 3.25, 3.35, 3.15 | 2.90, 3.04, 3.03 |
| Its decision until all tasks are restored, ms | 270, 213, 190 | 54, 76, 81 | 444, 347, 324 | 76, 72, 85 |
| Its decision until the first publication, ms | 1,441, 1,407, 1,364 | 1,186, 1,293, 1,243 | 1,120, 953, 982 | 760, 814, 800 |
| Silent leader: worst lag, s | 3.43, 3.19, 3.25 | 3.20, 3.11, 2.93 | 3.49, 3.58, 3.54 | **3.64, 3.49, 3.65** |
| Its new term until the deployment, ms | 120, 114, 138 | 65, 70, 75 | 113, 120, 124 | 76, 79, 89 |
| Upgrade: worst lag, s | 2.83, 2.78, 3.13 | 2.71, 2.33, 2.81 | 1.89, 1.84, 2.04 | 1.83, 1.88, 1.64 |

**The heavy load's silent leader did not improve.** The signal comes at a random time, and the last published checkpoint was 0.8 to 1.0 s old in the old runs, and 1.1 to 1.2 s in the new ones. The first publication came 2.38 to 2.47 s after the fault before, and 2.29 to 2.33 s now.
With four workers the fence is the longest step, which it is not on 128.

### Against 0b59c3e9

The same commands ran with `--checkout` for 0b59c3e9 and c70ffe53, in three alternating runs. The light load had 9 vCPUs and the heavy one 16, beside [a live load](cost-of-the-loss-fixes.md#with-the-changes-for-lag-at-c70ffe53) of the same version.
All output was verified, and each run had two recoveries and one planned restart.

| Worst lag, s | Light, `0b59c3e9` | Light, `c70ffe53` | Heavy, `0b59c3e9` | Heavy, `c70ffe53` |
| --- | --- | --- | --- | --- |
| Steady | 2.10, 2.56, 1.76 | 1.81, 1.99, 1.71 | 1.65, 2.06, 1.68 | 1.75, 1.70, 1.59 |
| Silent worker | 3.86, 4.06, 3.56 | 3.51, 3.84, 3.41 | 3.49, 3.60, 3.45 | 2.95, 3.46, 3.14 |
| Silent leader | 4.76, 3.46, 3.23 | 3.28, 3.31, 3.21 | 3.75, 3.70, 3.49 | 3.54, **4.15**, 3.49 |
| Upgrade | 3.66, 3.96, 3.31 | 2.83, 3.33, 2.96 | 2.40, 2.15, 1.98 | 1.65, 1.70, 1.79 |

The silent worker and the upgrade are better in every pair, but only the ranges of the heavy load's upgrade are apart. The heavy load's silent leader again did not improve.
The host's delays favor the new version: all vCPUs together waited 104, 83 and 144 s in the old runs, and 32, 119 and 1 s in the new ones. Those totals include a drain before each run.
