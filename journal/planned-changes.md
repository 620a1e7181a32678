# Restarts, rescales and upgrades

## Problem

At `a82cd0e` SIGTERM was a crash. A stopped leader cost the standby's timeout, and a stopped worker the replay since the last checkpoint. An upgrade was `weir stop` and `weir resume`,
so the job stood still for the start of a command, the upload of the jar and its loading on each worker, and stayed stopped if a check failed. The target is 8 s of lag on 200 workers.

The floor of a planned change is one checkpoint from trigger to publication, one rollback and a second checkpoint: input that arrives just after the first trigger waits for all three.
On 200 workers the logs give about 1.3, 0.4 and 1.3 s for them.

## Design

This was the first design; the second part of this entry replaces its timing. Each change is a request for a checkpoint. No later checkpoint is triggered, and the attempt ends when that one is published.

| Question | Options | Chosen because |
| --- | --- | --- |
| When does the attempt end? | At the save, or **at the publication** | After a restart, the rows would have to be read from the store and the sink fenced first. An upgrade that changes columns needs all output published anyway |
| How does a worker leave? | `weir drain` in a stop script, or **a report on SIGTERM** | It needs no second JVM and no credentials, and works when no other worker can take over |
| How fast may workers leave? | At once, or **when the lag is normal, for at most 5 s** | A checkpoint that is forced right after a restore covers no new input, so restarts in quick succession would let the lag grow. Whoever waits for each exit is now paced by the job |
| How does a leader leave? | A mark in the leader record, or **a command to one standby** | It needs no new stored format, and if it is lost, the usual timeout follows |
| Is an upgrade a stop and a resume in the leader? | A durable `STOPPED` in between, or **nothing durable but the savepoint** | If the leader fails in between, the old version continues, and the client repeats its request |
| When is an upgrade checked? | Only at the savepoint, or **also before it** | A wrong jar or flag costs no restart. The first check gets its manifest in the command, because the collector may delete it from the store |

The rejected options were not built.

The first handover raised the epoch twice in the simulator. The old leader kept running for a tick, saw its workers leave for the new one, and began a recovery. It now ends its term as it sends the command.

## Results

Six one-core worker processes and two coordinators with TLS, Kafka, MinIO, 20,000 events/s, 300,000 meters, 16 tasks and a 1 s interval, on 12 vCPUs of a shared machine. The steady lag was at most 1.2 s.
`weir lag` measured, and `weir verify` accepted each run. The new build also has that day's changes to the restore, so the differences are not this change's own gain.

| Worst lag, s | `a82cd0e` | With the handover |
| --- | --- | --- |
| SIGTERM to the leader | 2.5, 3.0, 2.6 | 1.3, 1.5, 1.3 |
| Upgrade | 2.0, 1.7, 1.7 | 1.2, 1.3, 1.2 |
| Rescale to 12 tasks | 2.1, 1.1, 1.3 | 1.2, 1.2, 1.2 |
| SIGTERM to each worker, 3 s after the previous one was started | 5.0, 2.5, 3.0 | 1.9, 2.3, 1.8 |
| A silent worker that loses its disk, every 5 s for 40 s | 3.8, 3.7, 3.7 | 3.7, 3.9, 3.4 |

The builds ran alternately. The rescale already switched at a checkpoint, and the losses already had no backoff, so those two rows show no gain.
At `a82cd0e` the upgrade was a stop and a resume. Neither build loaded a new jar in these runs. New code starts interpreted on every worker, and nothing here shortens that.

# Warming up before the switch

## Problem

On 200 workers a rolling restart lagged 50 to 67 s, and at production size the reopening of the Kafka sink alone took 1.6 to 4.5 s of each restart. The design above did these steps one after another.
The times are from the leader's log at `38cc71aa`, on one machine at a load average of 12, in the run described below.

| Step | ms | Needed after the last barrier? |
| --- | --- | --- |
| The last checkpoint, from trigger to publication | 65 to 270 | Only its save |
| Every task loads all its rows, also one that stays | 170 to 350 | No |
| A new process loads its tasks | 580 to 1,120 | Only the last changes |
| The sink is fenced and examined, beside the restore | 80 to 600 | No |
| The first checkpoint, until it is published | 110 to 190; 280 to 840 with a new process | Yes |

The floor is one save, one write of the epoch, and one checkpoint with its publication: about 0.3 s there, which is no more than the steady lag.

## Options

| Question | Options | Chosen because |
| --- | --- | --- |
| How does a task move? | Within one epoch, or **by a new epoch** | The exchange, the fencing and the recovery stay as they are, and a fault at any step is an ordinary recovery |
| What does a task that stays keep? | Its open store, or **its row tables, in a new store** | A store names objects for its epoch, has that attempt's retries, and has declared the old code's states. All of that is cheap to create. The same call lets a warm store follow the checkpoints |
| Who publishes the last checkpoint? | The next attempt, or **the old one, beside it** | Its writers have the rows in memory. The next attempt would read one range for each worker and shard from the store |
| How does a worker learn that a plan was abandoned? | A message, or **a timeout of a minute** | The rows are only a cache |
| Which worker is the primary? | The one with most tasks, or **the previous one, and else the one that joined last** | Only then can it keep its session. A rolling restart replaces it at most twice |

The rejected options were not built. The restore plan of an upgrade is still stored as a manifest (restore-planner.md).

## Wrong guesses

- **That sequence numbers show which runs are new.** A merged run has the numbers of its remaining entries, so a merge that dropped a tombstone looked like the loaded run, and the deleted row stayed.
  600 seeds of the store's model test did not find that; reading `RunWriter` did. Each key group's newest loaded run must now itself be present, or all rows are loaded again. `DetachedRowsTest` has the case.
- **That a rebalance can be reconsidered at each tick.** The trend of a high but steady lag is noise, and each change of it restarted the warm-up, so a worker never got its tasks back. The trend now only decides whether a warm-up begins.

## Results

Four workers with 16 tasks on 16 vCPUs, 200,000 events/s from 3 million meters, a 200 ms interval, one broker, MinIO and no aged state. The workers had no `--warm-up`.
The machine had a load average of 43 to 68 from other work. All outputs were verified.

```sh
bin/benchmark failure --worker-memory 2g --skew 0.01 --dirty 0.02 --warmup 10s --close-after 800s --fault none --fault-after 15s --duration 120s \
  --operation rescale,upgrade,restart -- --parallelism 16 --checkpoint-interval 200ms
```

| Worst lag, s | `38cc71aa`, one run | With the switch | Target |
| --- | --- | --- | --- |
| Steady | 0.82 | 0.56, 0.47, 0.67 | 0.5 |
| Rescale to 20 tasks and back | 1.07 | 0.66, 0.52, 0.62 | 2 |
| Upgrade to a new definition with the same classes | 1.42 | 0.86, 0.92, 0.86 | 2 |
| Rolling restart | 4.46 | 1.31, 1.26, 1.52 | 2 |
| From the decision until all tasks run, in any switch | 0.36 to 1.58 | 0.05 to 0.28 | |

The first run with the switch was of `ec3aeb60`, which still opened a new session. The other two also have unrelated changes. One old run under such load shows no exact gain,
and the parts were not measured one by one. Three more runs gave 2.36, 2.26 and 2.41 s through a silent worker, and 2.51, 1.97 and 2.76 s through a silent leader; a recovery uses none of this.

## What remains

- A new process runs the job's code interpreted. Its first checkpoint took 660 ms from trigger to publication, against 200 ms, which is most of a rolling restart's lag.
- An upgrade waits for the publication, is checked again, and opens a new session, because its session and streams belong to other classes. With 40 brokers those steps may exceed the target of 8 s.
- A job with several sinks or a commit interval also opens new sessions.
- A rescale holds the rows of the old and the new tasks at once. If they do not fit into three quarters of the state memory, only the tables are downloaded in advance.
- A change of leader keeps no rows.

# On 128 and 200 workers

## An upgrade's pause

At `bc513d5b`, an upgrade lagged 9.8 s; [recovery-warm-up.md](recovery-warm-up.md#the-serial-steps) has its steps. Sending the deployments took 1.19 s, against 24 to 83 ms in that leader's other restarts.
The leader's collector was reading the savepoint's 1,024 roots, 500 a second on two cores. It had done so for the checkpoints of the verification too, while the savepoint took 3.2 s to save.

Collections now start at most every 30 s from the verification until 5 s after the upgrade (`CollectionPause`). **The cause is inferred from the timing, and the gain is not measured**: four workers have too few roots. The cost is up to 30 s of garbage.

What stands in the way of the limit is the order: verification, save, publication (0.6 s) and preparation (1.2 s), and only then the next attempt. Preparing during the publication was not built, because a sink's `prepareStreams` would run beside its open transaction.

## A worker's exit

A worker exited 10 s after SIGTERM, and its switch began after 5 s at the latest. On [200 workers](test-scale.md#the-third-series), most targets were then still loading, and two of six switches became rollbacks.
It now waits for 25 s, which is within the 30 s that Kubernetes allows by default, and the switch begins after half of that. In the simulator, checkpoints of 4 s caused a rollback before and cause none now (`PlannedChangeTest`).
The cost: while the sink is down or the lag is high, an exit takes up to 25 s.

Not built: delaying the return of tasks until a rolling restart has ended. It would halve the switches, but the next group's tasks would then move to workers that have not cached them.
