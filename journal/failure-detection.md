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
- A silent link between two live workers took 10 s to notice; see [below](#a-cut-between-two-workers).

## A slow worker that was first lost as silent

`evictsSlowWorkerUntilItIsFastAgain` failed for a slow link with seed 0. The worker missed its pings, returned, got its tasks back after 10 s, and was evicted as slow 7 s later:
three restarts instead of one. A worker that returns from a silence is now a suspect of the machine's probes, and one that fails them is excluded without a restart.
The test is unchanged, and that case passes with 25 seeds. The cost is a few probes on three other workers after each return, which was not measured.

`evictsNobodyIfAllWorkersAreSlow` failed once for slow disks, with seed 2 at an earlier commit. It passes with 25 seeds now, and the [cause](#the-cause-of-the-false-eviction) was found later.

## The trace of a silent leader

The logs of two takeovers on 200 workers give these phases. In the second, the standby had led before.

| Seconds | Cold standby | Warm standby |
| --- | --- | --- |
| From the new term until all workers had joined and the job was claimed | 0.50 | 0.08 |
| Until the tasks ran | 1.07 | 0.35 |
| Until the first publication | 1.70 | 1.05 |
| Until the second | 2.00 | 1.35 |
| Worst lag, with the saved checkpoint's age and the detection | 8.0 | 5.5 |

The guess was that ZooKeeper or the wait for workers was slow. Neither was. The cold JVM cost 1.1 s before the tasks ran. The first checkpoint then held 27,000 rows, which is 0.13 s of input,
so the lag grew until the second. A new leader knows no checkpoint latency, and so triggered at once; [rollback.md](rollback.md) covers the schedule.

| Option for the cold JVM | Verdict |
| --- | --- |
| Adopting the running attempt, with no rollback | Rejected. The old leader may have triggered or saved a checkpoint, and only a new epoch fences that |
| Sending the standby a copy of all reports | Rejected. It doubles the leader's traffic for good |
| **The standby reads each job and builds its deployments** (`StandbyWarmUp`) | Chosen: ten times in its first seconds, and then every 20 s |

With 64 workers in four JVMs, 256 tasks, TLS, Kafka and MinIO, a frozen leader was replaced six times by a standby that was 20 s old, alternately without and with that work:

| Milliseconds since the term began | Without | With |
| --- | --- | --- |
| Deployed | 437, 345, 345 | 119, 175, 170 |
| Restored | 623, 462, 473 | 239, 249, 243 |

Detection took 1.25 to 1.75 s from the last ping, and is now the largest phase. Its floor is the timeout plus a renewal period. One read fewer would save 0.25 s, and would tolerate a shorter pause of the leader than of a worker; it was not tried.

On 200 workers with that standby (`db4b179`), two takeovers gave a worst lag of 7.5 and 5.8 s, so one **missed the target of 6 s**. A two-core coordinator was still much slower in its first term:

| Milliseconds | The two takeovers | A leader that has run, after the loss of a worker |
| --- | --- | --- |
| From the new term to the deployment | 961, 777 | Mostly 50 to 240, from the decision |
| From the last acknowledgement to the first save | 489, 567 | Mostly 35 to 70 |

The standby therefore also uploads two objects. With 64 workers, that cut the time to the first save from 74, 108 and 75 ms to 91, 40 and 32 ms; it has not been measured on 200.

A coordinator does not use the JVM's startup cache, whose object layout is that of a worker. With that layout, the time to the deployment fell from 143, 153 and 179 ms to 139, 138 and 113 ms.
That was not adopted, because each object then takes at least 64 bytes, and the leader's heap was not measured.
What remains cold is the first use of the leader's own classes and of each report. Only a complete rehearsal of a term, with simulated workers and stores, would reach those.

## A cut between two workers

A link was closed after 10 s without an acknowledgement, and one end was excluded only after a second failure. Now a receiver acknowledges within 1.25 s, unless another frame has done so.
Each heartbeat lists the peers that are not linked or are overdue, and the leader gives a link the timeout of a worker (`LinkCheck`). In the simulator the worst lag is below 6 s at a 1 s interval, with one restart.
The added acknowledgements are at most one small frame for each link and 1.25 s; their cost was not measured.

Three versions failed first:

- With acknowledgements after 1.5 s and a tick of margin, the lag was 6.15 s.
- The excluded worker got its tasks back during the cut. It had received its peer's greeting, so its own end of the link counted as up. A worker is now ready only if no peer lists it either.
- An exclusion of a fixed 10 s would restart the job four times a minute for a link that passes a handshake and loses large frames. It now doubles. That one was found by reading.

The report did **not** replace the other rules, and detection has grown again. While an attempt restores, a link that is not up may be one of 200 handshakes, so only progress over 10 s can judge it.
A cut that exists when a new leader starts therefore still takes two such timeouts. A worker's reach to a server cannot be in the report either, because it needs probes that cost requests.

## Several losses

Workers that fall silent together reach their timeouts in different ticks, and each used to cost a restore. No attempt now starts while a worker has used half of its timeout,
and a loss during a restore delays the next attempt by a tick. Pinging all workers before each attempt was rejected, because it adds the slowest round trip to every recovery.

## The cause of the false eviction

With 400 seeds, `evictsNobodyIfAllWorkersAreSlow` failed 21 times for slow disks, and with 300 never for slow processors. There, each blocking action waits for a random time of up to 3 s.
Workers that failed a round dropped out as controls, so the reference became the fastest of the lucky ones, and another worker could fail three times by chance.

| Rule | Failures in 400 seeds |
| --- | --- |
| Four times the median | 21 |
| And twice the longest probe that a control has passed | 12 |
| And no worker both passes and fails within the three rounds | 0 |

The last rule was not run without the second. A false eviction remains possible by chance, and costs one restart. `evictsSlowWorkerUntilItIsFastAgain` passes with 25 seeds of each kind.

## Another build

The protocol version was a constant that had to be raised by hand. A message with a missing component then passed as the same version, and the null ended the coordinator.
The version is now a checksum of the names and types in all messages. Workers of `4bcc293` and `a82cd0e` are refused with one error in the log, and the coordinator continues.
