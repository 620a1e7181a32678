# Failure detection in a second, and slow workers

## Problem

At `4bcc293` a silent worker or leader was replaced after 3 s, and a cold worker got up to 4 s more, because its pings shared a thread with 200 TLS handshakes.
On 204 workers a silent leader cost 17 to 20 s. A worker that ran for 5% of the time was never replaced. Each loss of a worker doubled the delay of the next restart.

The floor of detection is the longest pause of a healthy process. The floor of a change of leader is that, three writes to ZooKeeper and one rollback.

## Silence

| Option | Verdict |
| --- | --- |
| A fixed second, with grace periods for known stalls | Rejected. The old grace period was such a constant, and covered only the first deployment |
| A timeout for each worker from its own delays | Rejected. One worker has too few samples to predict its first long collection, and a sick worker would raise its own timeout |
| TCP acknowledgements as the sign of life | Rejected. The kernel of a stopped process still sends them |
| **One timeout from the delays of all workers** (`SilenceTimeout`) | Chosen: 1 s plus twice the longest recent delay that was still in time |

A delay that all workers share counts too, so a leader that reads its sockets late suspects nobody. The price is that the loss of all workers at once takes 10 s to notice; no job could run then.
Pongs come from a thread that only the connections to coordinators use. Frames are decoded elsewhere, because the first deployment loads Jackson's codecs.

In a cold start of 204 one-core workers under overload (`205b6a2`), no worker was lost. On the smaller cluster that aged the state, answers were up to 750 ms late, and the timeout rose to 2.5 s.
A fixed second would have been close to a false recovery there.

## The leader

The election has its own event loop, so a busy leader still renews its record. A standby takes over when both the record and the pings have stopped, by the same timeout.
Workers hold a spare connection to each standby, which removes 200 lookups and 200 handshakes in a cold process from the takeover. The new leader waits for workers while any are arriving, not for a fixed 3 s.
These changes were made together, and none was measured by itself.

## Slow workers

| Option | Verdict |
| --- | --- |
| Records for each busy second, against peers | Rejected. A hot key with a costly function looks the same, and moving its task cures nothing |
| The last to acknowledge | Only a hint. Alignment makes everybody late |
| All workers probe all the time | Rejected. It costs a healthy cluster processor time, and 200 probes would fill the leader's link |
| **Equal work on a few workers, while the job lags** (`PeerComparison`) | Chosen. The rule is that of [partial cuts](partial-cuts.md): three rounds against a worker that passes |

The probes are 100 ms of processor time, 16 MiB to the disk and 2 MiB to the leader. One fails if it takes four times as long as the median, and over half a second.
A worker that uses half of its processors is busy, not slow. If an evicted worker passes as soon as it is idle, its own load was the cause, and the factor doubles.

Two first versions failed in the simulator:

- **Probing only when publications stopped.** Behind a slow link, checkpoints kept completing while the backlog grew to 12.7 s, and no probe ran. The trigger is now the lag, backlog included.
- **Readmitting a worker by the probe that had evicted it.** With a slow disk, a worker had tasks 30 s later, probably because its processor probe had been delayed first. It must now pass all three.

One saturated sample of a task also started probes at first. Each checkpoint is such a burst, so a healthy job at 1,000,000 events/s spent 1.8% of a worker's CPU on them.
A task must now limit the rate for some seconds. That cost was not measured again.

## Joining workers

Every worker keeps links to all others, and loads each active job. Its heartbeat lists what is missing. A recovery leaves out a worker that is not ready, or that was silent in the last 10 s.
A worker keeps the tasks that it has had for longest, so the first, contiguous placement returns with a lost worker. Its compiler is still cold at its first tasks.

## Results

Three one-core workers, 100,000 events/s, a 1 s interval, a machine with a load average of 50 to 100, and one run each. A script stopped and continued one process with signals.
An independent monitor measured the lag; the rows were not checked.

| Worst lag, s | `4bcc293` | `5d6745d` |
| --- | --- | --- |
| A worker runs 25 ms of every 500, for 40 s | 23.9, until the fault ended | 9.9 |
| A worker runs 0.1 s of every 2.3, for 30 s | 29.7, until the fault ended | 2.2 |
| The leader runs 0.2 s of every 2.2, for 20 s | 11.2 | 2.8 |

The slow worker was evicted after 8.3 s, and after 3.7 s in an earlier run. That run's lags are invalid, because the monitor started after the fault.
The cases `hot-key`, `slow-task`, `capped-link` and `overload` of `bin/benchmark alignment` ran for 76 s each with no recovery. A slow disk and a slow link ran only in the simulator.

A silent worker, with four workers on 6 cores of the loaded machine, gave a worst lag of 3.2 and 3.2 s, against 7.2 and 5.3 s at `4bcc293`. Each pair ran at the same time, and all output was verified.
That **misses the target of 3 s**, and includes other changes to the restore. The lag is already about 1.4 s at the fault, and detection takes 1 to 1.25 s. A timeout of 0.75 s was not tried.

```sh
bin/benchmark failure --fault stop --meters 300000 --rate 20000 --cores 6 --worker-memory 1500m --warmup 10s --fault-after 15s --duration 26s -- --checkpoint-interval 1s
```

## Not done

- One report in each heartbeat does not replace all detection. Broken links, the leader's own reach to the store and the workers' report of an unreachable leader keep their rules, and the code has grown.
- A silent link between two live workers still takes 10 s to notice.

## A slow worker that was first lost as silent

`evictsSlowWorkerUntilItIsFastAgain` failed for a slow link with seed 0. The worker missed its pings, returned, got its tasks back after 10 s, and was evicted as slow 7 s later:
three restarts instead of one. A worker that returns from a silence is now a suspect of the machine's probes, and one that fails them is excluded without a restart.
The test is unchanged, and that case passes with 25 seeds. The cost is a few probes on three other workers after each return, which was not measured.

`evictsNobodyIfAllWorkersAreSlow` failed once for slow disks, with seed 2 at an earlier commit. It passes with 25 seeds now, but no cause was found, so a false eviction may remain possible.
