# Independent check

**Result.** No wrong, lost, repeated or early row, and no lost confirmed record. P1 to P4 held in every run.
Output always resumed without an operator, but **replay with late readings was much too slow**, and lag reached 356 s. See the findings.

The run on separate machines is of `5d9f237`. Two small fixes to the detection of cut-off workers followed it (`6de720f`, `8db8838`);
they had only the last run on one machine.

## Method

The promises were listed from the design, the meter job's contract, the README and `docs/`. The recorder, the fault scripts and the
reference model share no code with Weir and are not in this repository. One exception: the recorder reads ZooKeeper through Weir's adapter.

- A producer logs the partition, offset and hash of each confirmed send. 30% of the meters are in one partition, and a few meters are far
  busier than the rest. About 12% of the records are delayed, repeated, future, expired or invalid. One partition has only heartbeats,
  and a second producer aborts transactions. Event time crosses the end of a month and the retention.
- While faults happen, a `read_committed` consumer or a directory reader records each checkpoint's first appearance and its rows.
  Other threads record the job's metadata about 20 times a second, and the status of both coordinators.
- Afterwards, the rows as first seen and the final output are each compared with the model at every commit record. The confirmed sends are compared
  with the input log and the last offsets, and the order of the events with P1 and P2.
- Controls: a changed row count, a changed send, an early appearance and a removed commit record were put into one record, and each was reported.

## Runs on one machine

Three workers, two coordinators, one broker, one ZooKeeper server, and MinIO or a directory. The load average was up to 150, so lag means nothing here.
The faults were kills and pauses at protocol steps (most often just after a barrier), empty and corrupt disks, kills in a restore, kills of servers and of
everything, cuts from S3, rescales from 1 to 24 tasks, savepoints under a kill, stop, cancel and drain. Each run ended with a new job from its first savepoint.

| Commit | Faults and operations | Records | Meters, state memory, interval | Also | Result |
| --- | --- | --- | --- | --- | --- |
| `cc2b2bf` | 5 | 4.3 M | 500,000, 256m, 500 ms | Rows as first seen only: the script passed a wrong flag to the second comparison | Exact |
| `cc2b2bf` | 6 | 6.7 M | 1 M, 24m, 1 s | Directory output; 30m disk cache; 11 minutes to catch up | Exact |
| `bd234ab`, then `cc2b2bf` | 16 | 4.4 M | 300,000, 256m, 500 ms | Upgrade after a kill between save and publication | Exact |
| `7e1e93e` | 39 | 5.2 M | 500,000, 32m, 300 ms | Directory output | Exact |
| `96f925f` | 26 | 2.2 M | 150,000, 256m, 1 s | Server faults and cuts | Exact |
| `bd234ab`, then `3ee3e28` | 27 | 6.4 M | 40,000, 32m, 400 ms | The same upgrade; one window each second | Exact |
| `b21943c` | 43 | 19.2 M | 1.5 M, 128m, 2 s | | Exact |
| `8b0ac06`, the code of `8db8838` | 16 | 1.0 M | 150,000, 256m, 1 s | Server faults and cuts | Exact |

`weir run` was checked separately: files through 12 kills (`cc2b2bf`); a Kafka backlog of 1.2 M meters through 6 kills, and PostgreSQL through 4 kills
and 3 server crashes (`7e1e93e`). All were exact.

## The run on separate machines

20 machines, set up by `deploy/hosts` with default security and the documented server settings: 3 brokers, 3 ZooKeeper servers, 4 MinIO servers,
2 coordinators, 6 four-core workers, a client, and one more broker with Kafka's default flush settings. Three jobs read one topic of 600,000 meters at
20,000 records/s for 17 minutes, with intervals of 2, 3 and 10 s. The 3 s job wrote to the single broker. The 2 s job took 8 savepoints and was rescaled 7 times during the faults.

Two workers had `--state-memory 96m`. **That limit was removed at the last restart**, because the backlog had to be drained in time.
The run therefore does not show that the jobs would have caught up with it.

All 20,430,080 sends were confirmed and published by each job. All 753 commit records and 74 M rows were exact.
Refused stale writes: at least 227 frames, 2 sink writes and 1 acknowledgement.

| Fault, in order | Worst lag of the 10 s job |
| --- | --- |
| None | 12 s (2 s job: 6.1 s; 3 s job: 6.7 s) |
| Worker killed just after a barrier; empty disk | 11 s |
| Publishing worker paused for 21 s before its commit | 43 s |
| Standby cut from the workers | 12 s |
| Worker cut from Kafka for 55 s; its tasks moved after 16 s | 27 s |
| Worker destroyed | 15 s (3 s job: 62 s; finding 2) |
| Power loss of a broker; the leader; a MinIO server and a worker; the single broker; a ZooKeeper server that returns empty | 15, 11, 26, 11, 11 s |
| Power loss of everything but the single broker | 60 s |
| Leader paused before a save; cut from the workers; unreachable for them one way; cut from MinIO. The standby took over each time | 73, 100, 130, 155 s |
| Power loss of the single broker; a one-way cut between workers; a worker cut from MinIO | 158, 181, 239 s |
| The leader, a worker and one server of each kind cut off for 40 s; a broker paused | 295, 321 s |
| Power loss of everything | 318 s (2 s job: 356 s) |

From the first full power loss on, the jobs never caught up between faults, so those figures are cumulative.
One further pause of the leader did not happen, because the script had given it no trigger file.

## Findings

None changes a result, and none was fixed.

1. **Replay with late readings can stay bound by remote reads.** With default memory, 100 s after the last restart, each job with 170 MB of state replayed
   15,000 to 45,000 records/s. Workers were 70 to 85% idle with 35 to 130 range reads in flight, MinIO was 60 to 75% busy, and the disk caches stayed near 55 MB.
   Some 50 s later, the input having ended, the jobs finished at several hundred thousand records/s. Inferred, not tested: each checkpoint of any job pauses the worker's one
   `DownloadQueue`, so several jobs or slow checkpoints starve the downloads that would make them fast.
2. **With too little state memory, timers block the task thread on single S3 reads.** Stack samples show `fireTimers` in `HotTree.loadRow` and in `TimerTree.loadTimers`.
   One checkpoint took 19.6 s, and another had not ended after 34 s. `prefetchState` covers records only.
3. **A 40 s partition of a minority stopped all output until it healed.** The standby took over in 5 s, but the majority's tasks were still restoring 37 s later.
   One MinIO server and one broker were silent, and the small memory applied. The cause was not found.
4. **A replaced leader answers status requests with its old view**: for about a second after a pause, and for all 37 s of that partition.
   `docs/http-api.md` now says so.

## Promises

| Promise | Result |
| --- | --- |
| P1: the saved checkpoint, epoch and term never decrease; each saved checkpoint is published | Held, through two full power losses. That every task acknowledged is seen only through the rows |
| P2: nothing is visible before it is saved; each commit record is an exact prefix; visible rows never change | Held, at the resolution of the metadata reads: about 50 ms while ZooKeeper answers |
| P3: log order for each key | Held: repeats with other values, and late readings, gave the model's rows |
| P4: no input is dropped, skipped or partly applied | Held, also minutes behind |
| P5: about two intervals without faults | Held at 10 s. At 3 s and 2 s the worst was 2.2 and 3.1 intervals, 15 s after the start |
| P5: output resumes without an operator | Held; findings 1 to 3 |
| Two intervals through the loss of a worker | 11 and 15 s at a 10 s interval, but 43 s for a pause and 26 s with a MinIO server |
| A process of an old epoch changes nothing, and its writes are counted | Held |
| Garbage collection keeps what checkpoints and savepoints need | Held: a paused collector, `state inspect`, and jobs from old savepoints |
| A worker returns with a current, corrupt or empty disk; one ZooKeeper server loses its disk | Held |
| A cut-off worker or leader is replaced; a one-way cut excludes a worker | Held |
| A job waits through the outage of a server, says why, and resumes | Held |
| A cluster resumes after everything is killed or loses power | Held |
| Stop, cancel, resume, rescale, drain and savepoints cause no gap or repeat; a confirmed savepoint is kept | Held |
| Jobs that `bd234ab` saved continue | Held |
| State may exceed memory and the disk cache | Exact; finding 2 |
| Kafka output: committed rows only, in checkpoint order and in order for each key | Held; key order on one meter in 16 and all feeders |
| A power loss of Kafka repeats no row | Held: 3 times on the single broker, which also lost no row and halted no job |
| Directory and PostgreSQL readers see whole checkpoints | Held; 411 PostgreSQL snapshots balanced |
| Meter rules 1 to 6, heartbeats, revisions, alarms, periods; each record counted once | Held |
| Aborted records are not records; a new partition is read; a meter that moves is counted once | Held |
| A deleted offset, or a recreated or compacted topic, stops the job | Held |
| A clock jump publishes the prefix and halts; `reject` continues | Held |
| Other parameters, another job's output, a changed file and a missing CSV column are refused | Held |
| BOM, CRLF, quoting, spaces and header order change nothing | Held, on one file |
| `weir run` resumes after a crash | Held |
| The HTTP API needs a token, the viewer cannot operate, and there is no plain HTTP off loopback | Held |

## Not checked

- Speed, capacity and the lag targets at their stated loads.
- Jobs other than the meter job, so windows, joins, map and list state, schema changes, the test harness and custom connectors.
- Halts for a damaged snapshot, a throwing record, a truncated input log, lost output rows or a ZooKeeper that lost writes; continuing in another cluster.
- Clock skew, full disks, an old worker disk, `--on-clock-jump accept`, `--kafka-writer producer`, `--kafka-reader consumer`, SASL, AWS S3 and NFS.
- Directory and PostgreSQL output on separate machines or through a power loss; replicated brokers without `log.flush.interval.messages=1`.
- Authentication and frame limits of the node ports and ZooKeeper, secrets in logs, file modes, metrics and the dashboard.
