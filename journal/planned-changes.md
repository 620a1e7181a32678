# Restarts, rescales and upgrades

## Problem

At `a82cd0e` SIGTERM was a crash. A stopped leader cost the standby's timeout, and a stopped worker the replay since the last checkpoint. An upgrade was `weir stop` and `weir resume`,
so the job stood still for the start of a command, the upload of the jar and its loading on each worker, and stayed stopped if a check failed. The target is 8 s of lag on 200 workers.

The floor of a planned change is one checkpoint from trigger to publication, one rollback and a second checkpoint: input that arrives just after the first trigger waits for all three.
On 200 workers the logs give about 1.3, 0.4 and 1.3 s for them.

## Design

Each change is a request for a checkpoint. No later checkpoint is triggered, and the attempt ends when that one is published.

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
