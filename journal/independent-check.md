# Independent check

**Result. At `d9d1b5e`, P1 to P4 held, and output always resumed without an operator.** No row was wrong, lost, repeated or early, no confirmed input was lost,
and no fault halted a job. Each part ran once at that commit: 453 broker kills and 30 minutes of faults under load on one machine, and 5 minutes of faults on four machines.

**This check is smaller than [the third](#the-third-check)**, whose run on 21 machines was of `aa1ce04`. The Kafka sink has changed since.

The code has changed since; [the latest check](#the-check-of-one-second-checkpoints) found one kind of wrong row at `60a21bc`, and passed at `d563988`, which fixes it.

P5's two intervals hold without faults at a 10 s interval, but not always at shorter ones. The check confirmed a silent loss of rows at `cf33f06`, finding 14, which is fixed.

## The check of one-second checkpoints

This check was independent of the work on the engine. Its recorder, models and plan are in `deploy/check`; [docs/engine-tests.md](../docs/engine-tests.md#the-independent-check)
lists what it checks for each promise. **At `d563988` the plan passed, in one run.** At `60a21bc` the same plan and seed failed, because of finding 1.
With those rows left out, that record passes every check. The checker was made faster in between; its version of `60a21bc` also accepts the new record.

| Run on one machine, 8 cores, load average about 20 at `d563988`, otherwise 30 to 90 | Steps | Readings | Commit records | Rows | Result |
| --- | --- | --- | --- | --- | --- |
| `d563988`: `deploy/check/run-local DIRECTORY --seed 3` | All 26, with 39 changes of parameters | 913,578 | 2,211 | 5.6 M | Exact. No halt. The worst lag of a step was 1.8 to 18 s, and 2.1 s without faults |
| `60a21bc`: the same command | All 26, with 39 changes of parameters | 1,543,562 | 2,617 | 9.0 M | 29 rows of finding 1; otherwise exact. No halt. All 20 mistaken commands were refused |
| `019298e`: selected steps of seed 2 | 10, with 15 changes of parameters | 779,289 | 1,330 | 4.5 M | 17 rows of finding 1; otherwise exact |

A second checker that shares no code with Weir or `deploy/check` accepted the job with fixed parameters in the two earlier runs; at `d563988`, the second checker was `weir verify`.
Nine corruptions of a passing record tested the checker. It missed one, output that is visible too early, until it also compared samples within an epoch.

| Promise | Result at `60a21bc` |
| --- | --- |
| P1: the saved checkpoint never decreases, and each one is published | Held, in status samples 0.3 s apart |
| P2: each checkpoint has exactly the model's rows | **Violated by finding 1**; held at `d563988` |
| P2: nothing is visible before it is saved, at the same resolution; visible rows never change | Held |
| P3 and P4: order for each key; every confirmed send is covered | Held |
| P5: output resumes without an operator | Held. The worst lag of a step was 2 to 24 s, but 50 s when everything was killed, and 87 s in finding 3 |
| P5: about two intervals without faults | Not shown: 5 to 17 s in the first 15 s of cold processes on the overloaded machine |
| An upgrade takes effect at its savepoint; start offsets are resolved once; tables apply at the previous commit record | Held |

### Findings

1. **A wrong row, fixed in `d563988`.** After an upgrade changed `--time-zone`, a duplicate whose timestamp then lay in a later month emitted a billing row for that month,
   with a `reading_count` and totals of zero. No total was wrong. `MeterFunction.advanceState` started the period before the duplicate was recognized. It needed no fault:
   accept a reading of 2025-03-31T15:00Z under `America/New_York`, upgrade to `Pacific/Auckland`, and send it again.
   At `d563988` that emits no April row, for a duplicate in the latest or an earlier window, and a new reading still starts April.
   The passing run had 54 such duplicates, counted once for each job, meter and month. The regression test in `MeterFunctionTest` fails without the fix.
2. **A halt, fixed in `3131d10`.** After the files of a running worker's directory were deleted, a job with `--jar` halted at its next attempt, because the worker
   did not fetch the jar again. The step passes in all three runs above.
3. **A replaced MinIO drive stopped two jobs for 87 s.** A rescale came half a minute after the drive, and MinIO answered 404 for objects that it listed.
   The jobs said so, waited, and continued by themselves.
4. The shorter run had lags of up to 73 s after two faults, while a build ran on the same machine. Its logs were not kept, so the cause is not established.
5. Two messages mislead. A healthy job without event time says that it "can fire no timer". The refusal of a table's changed input advises a new job, where renaming the table suffices.

### Other experiments

These ran once each with `weir run` or `weir cluster`, at `4f4f668` or `8ff9179`, and were not repeated at `60a21bc`. All were exact, or halted with the right cause.

- For each sink: an old copy of the state, a copy taken while it ran, two copies at once, a clock three days behind with a 128 MiB heap, and a disk that was full for 15 s.
- A cluster directory, or only its ZooKeeper data, restored from a backup. Five crashes and five freezes of PostgreSQL.
- Killed jobs of `4bcc293` and `a82cd0e`, resumed and killed five times, with zstd and LZ4 in turn.
- `start=latest` with a kill, an added partition, an open transaction, a savepoint and `--replace-input`.
- A table whose topic was written while the job was down, with a short and a long `delete.retention.ms`; a recreated topic, another topic, and an edited file.

### Mistakes of the check itself

Three runs were void. In one, nodes started before MinIO answered. In one, librdkafka 2.0 skipped a sequence number after all brokers were killed, and the plan continued without load.
In one, the rolling restart did not wait for exits, because a file in `/proc` has size 0.

Not checked: separate machines, power loss, one-way cuts, large state, an upgrade to another jar, Avro and the Schema Registry, and the meter job's clock halts.

## The check of the redesigned checkpoint path

This check followed the redesign of snapshots, the exchange, publication, failure detection and restore, and was independent
of that work. **At `a034293` it found no wrong, lost, repeated or early row, no halt and no hang.** Reading that code found no hole either.

The independent checker compared Kafka and directory output at every commit record; `weir verify` alone checked PostgreSQL.
It also generated the input, with 2 to 5% dirty records and a fifth of the meters added to one partition, except in `weir chaos`, which has its own load.

| Experiment on one loaded machine | At `a034293` | At five earlier commits, from `70fb654` on |
| --- | --- | --- |
| `weir chaos` with new seeds, on each sink, at intervals of 100 to 500 ms | 3 runs with 90 faults; one had 18 workers | 10 runs with 320 faults; four had 18 or 19 workers |
| A job of `4bcc293` is killed between a save and its publication. The new code resumes it, is rescaled, and is killed twice more | 1 run | 5 runs |
| A job starts from a savepoint, and a third from one of the second. Both savepoints are deleted, and all workers restart with empty disks. With 256 MiB for each worker, state and output spill. The three outputs are checked as one | 1 run | 1 run |

All were exact. On 28 machines with 32 cores, 18 workers ran the meter job at `a034293` with 100,000 meters, 20,000 records/s and a 1 s interval, so records went through the grid.
There were 2 coordinators, 3 brokers, 3 ZooKeeper servers and 4 MinIO servers. Two runs had 8,333,793 records, 376 commit records and 7,619,020 rows, and all were exact.
The generator's count equalled the input's, and a consumer that followed the output during the faults saw the same records as a second read.

| Fault, once each | Worst lag |
| --- | --- |
| None, for the first 30 s | 1.9 s |
| A worker is killed; is paused for 8 s; loses power | 2.7 s; 3.7 s; 2.6 s |
| The leader is killed; is paused for 8 s | 4.5 s; 4.4 s |
| Five workers' and both coordinators' clocks are wrong by -20 to +120 minutes; the leader is killed meanwhile | 1.8 s; 3.4 s |
| A broker and a MinIO server lose power | 7.5 s |
| A one-way cut from one worker to two others, for 15 s | 17 s; output resumed only when the cut ended |
| The leader, two workers and one server of each kind are cut off for 20 s; for 60 s | 22 s, until the cut ended; 19 s. These are the job's own figures, sampled every 3 to 5 s, because the lag meter stalled in the first cut |
| All workers, coordinators and ZooKeeper servers lose power | 34 s, of which the restart of the processes took about 16 s |

| Promise | Result |
| --- | --- |
| P1: the saved checkpoint and the epoch never decrease, and each saved checkpoint is published | Held in `weir chaos`. On separate machines, no status sample of the first run decreased |
| P2: nothing is visible before it is saved; each commit record is an exact prefix; visible rows never change | Held. Only `weir chaos` checks the first part |
| P3 and P4: log order for each key; no input is dropped, skipped or partly applied | Held |
| P5: about two intervals without faults, and output resumes without an operator | Held |
| Stale processes change nothing; collection keeps what checkpoints, savepoints and their new jobs need; a worker may lose its disk; safety depends on no clock | Held |

Two things were noticed:

- `weir chaos` rescaled to at most 12 tasks, so the first run with 18 workers left the grid at its third fault. The range now follows the worker count.
- Simulator seed 350 of `1ea39a1` looked like a hang. It gives two jobs 27 KB of state memory, writes 95,267 spilled objects, and passes after 159 s.

Not checked: jobs other than the meter job, the halts and refusals of the earlier checks, a power loss of all brokers or all MinIO servers,
a writer whose clock is more than 30 minutes wrong, and directory or PostgreSQL output on separate machines.

## The check of the fixes after `4bcc293`

This check is later than the fourth, and narrower: it repeats the reported faults on one machine, and varies each. It ran at `907e6ac` and `09c8e8d`,
independently of the work on the fixes. **It found no wrong, lost or repeated row.** The independent checker, a program that shares no code with Weir,
compared Kafka and directory output at every commit record; `weir verify` alone checked PostgreSQL.

| Experiment | Result |
| --- | --- |
| The reported faults: raised retention, compaction while stopped, a full disk, large Kafka batches, long field names, a growing file, a quoted line break, surrogate keys, time order, a timer burst | Each gave the right rows or a halt with its cause. The growing file's truncated value was published before the halt, whose message says so |
| Copies of a state, for each sink: two after a stop; then three after a kill, three times over, at a 100 ms interval | Exactly one copy continued each time, and the output was exact |
| 24 random histories of 7 upgrades each, against a separate model. They changed all parameters but `--feeder-limits` and `--bounded` in both directions, with rescales, added partitions, kills and upgrades without input. Half began at `4bcc293` | All four streams matched after every step |
| 20 random inputs with gaps and runs of stray clocks, at confirmations from `0s` to `10m`, resumed through their halts with record and range decisions | Both checkers accepted all |
| The three clock faults, at `4bcc293` and now | The alarm was lost and is now raised. A bad first record of an added partition halted the job for good, and now does no harm. An outage of 61 minutes halted it, and no longer does |
| A job of `4bcc293`, killed with two unpublished checkpoints, resumed at another parallelism, for each sink | Exact |
| 1.8 million windows that close at one watermark in a 96 MiB heap, interrupted three times while spilling, for each sink | Exact; but see the heap below |
| The timer burst at ten times its size: 36 million rows in a 256 MiB heap | Finished, with the right row count |
| `weir run` with state and output on a disk that was full three times, for up to 30 s | It continued each time, and the output was exact |

Reading the Kafka publication rule, its proof and the spilling code found no hole. These faults were found or left over, and are fixed:

| Fault | Fix |
| --- | --- |
| A resumption failed at the first I/O error of Kafka or PostgreSQL | It repeats those calls for a minute. A first submission still fails at once, since its address may be wrong. The preparation for an added partition does too, so that a worker that is cut off cannot hold it |
| A static initializer that failed once made the job's classes unusable until the worker restarted | The worker loads the jar again after that error. Doing so after every failure would discard compiled code, and break jobs with native libraries |
| A role profile could send its token to STS over plain HTTP | The endpoint that the SDK resolves gets the check of an S3 endpoint |
| A job whose record could not be loaded was missing from the status, and so from the metrics and alerts | It is listed as halted, with the cause |
| The HTTP API ignored a malformed clock decision | It is refused |
| The run with Kafka input and PostgreSQL output exhausted a 96 MiB heap at parallelism 3, in both tries. At 128 MiB it finished at parallelism 3 and 8 | `cluster start` gave its smallest workers 85 MiB, and now gives at least 128. The budgets add up to about three quarters of the heap, which probably leaves too little for the fixed part |

Three replaced tests had lost strictness, and have it again. The simulator expected only garbage up to the published checkpoint to be collected, although the earlier bound
passes 800 seeds. `BatchChunkTest` no longer had an offset delta of three bytes. And the original case of compaction after an administrator's abort was gone:
`4bcc293` repaired it, and it now halts, which is right because the same log can result from committed rows. The other changes follow from changed contracts,
and the simulator detects each of the ten mutations that were rewritten.

## The fourth check

The recorder, model and verdict limits are the third check's. The broker kills and the four machines' meter job now also check the partition and order of every key.

### Broker kills on one machine

The [earlier cases](#runs-on-one-machine) are unchanged. In the new ones, some partitions get their commit marker, the transaction log loses the decision, and Kafka aborts
the rest, by its timeout or because the script fences the id. Weir is killed, paused or running meanwhile. The log segments show whether a kill led to such a **partial abort**.

- With three brokers, only the transaction log's broker is killed, so the row partitions keep their leaders. A proxy drops the markers for one or two brokers.
- Variants: the first checkpoint, a large one, both writers, `transaction.version` 1, and a restart with the other writer, another parallelism or more partitions.
- Faults in the repair: a kill of Weir or the broker, and a partial abort of the repair itself. Each job is killed once more at its end.
- A random job gets six such kills, with one to three batches lost, and random faults in the repairs.

| Commit | Cases | Kills; partial aborts | Result |
| --- | --- | --- | --- |
| `cf33f06` | 18 new, one broker | 18; 16 | **All 16 halted** |
| `cf33f06` | 14 new, three brokers | 14; 14 | **8 lost rows and continued, and 6 halted** |
| `f18f1be` | New: 62 fixed, 16 random | 196; 134 | Exact |
| `e10d974` | New: 78 fixed, 18 random. Earlier: 18 random | 421; 165 | Exact; ended for the next commit |
| `d9d1b5e` | New: 78 fixed, 18 random | 229; 167 | Exact; four further commits within 34 s of the abort or restart |
| `d9d1b5e` | Earlier: 28 fixed, 18 random | 224; not counted | Exact; within 49 s of the kill |

The load average was up to 153. The second check's 16 further checks held at `d9d1b5e`.

In the script's first version, the timeout fired while the broker was starting. Kafka then skipped its abort markers, and `cf33f06` completed the commit. Two cases keep that timing.

### The whole fault plan on one machine

The third check's five jobs, load, servers and fault times ran in 21 network namespaces on 24 cores. The differences:

- `kill -9` replaces each power loss, so unsynced writes survive. The script empties the single broker's transaction log, as each real power loss had.
- No clock changes. The destroyed worker is cut off, killed, and started with an empty disk.
- Kafka's logs and the two disks that fill up are in memory. A worker has a 3 GB heap, a 1.5 GB disk cache, and 1 GB or 96 MB of state memory.
- Three partial aborts, by fencing, follow the plan.
- The network is local, and the load average was 10 to 153. **Lag is not comparable with the third check's**, and findings 7 and 8 were not measured again.

All 41,675,082 sends were confirmed and published. The 2,357 commit records and 162 M rows were exact, as were 1,328 PostgreSQL snapshots, 1,801 checkpoint directories,
and a new job from the first of 12 savepoints. There were 11 rescales, and no recovery without a fault. All 9 controls were reported.
Refused stale writes: at least 1,092 frames, 10 sink writes and 1 metadata write.

| Worst lag in seconds | 10 s job | 3 s job | 2 s job |
| --- | --- | --- | --- |
| No fault: the first minute, beside the broker kills; a later period of 35 s | 18; 11 | 17; 5 | 13; 3 |
| Workers paused, killed or destroyed, also with a MinIO server; their disks full | 14 | 9* | 9 |
| A worker cut from Kafka or MinIO | 29 | 23 | 22 |
| A broker killed or paused | 14 | 12 | 14 |
| The leader killed, paused or cut off | 30 | 27 | 27 |
| The single broker killed; once with a one-way cut between workers | 12; 31 | 30; 35 | 4; 24 |
| The single broker down for 150 s, and a worker killed | 11 | 170 | 5 |
| A minority cut off for 70 s | 18 | 20 | 23 |
| Everything killed, without and with the single broker | 45 | 45 | 47 |
| Partial aborts, the last with the leader and a worker killed | 11 | 23 | 8 |

\* Without two kills that came before the job had caught up from a fault of its broker; its lag was then 25 s.

### Power losses on four machines

Each machine has one core. One holds the recorder and the input broker, and gets no fault. One holds the output broker, with default flush settings, and one MinIO server.
Two hold a coordinator and a worker each. The last three also form ZooKeeper. The meter job reads 1,000 records/s at a 3 s interval with a 20 s transaction timeout.
The page view job reads 100 records/s at 5 s, with the stock consumer and producer.

For a partial abort, a script syncs the transaction log just before the decision and stops the broker between markers. The power loss then drops the decision,
and Weir is cut from that machine until Kafka's timeout has aborted the rest.

| Fault, in order | Worst lag of the two jobs |
| --- | --- |
| Power loss of the output broker: 6 row partitions committed; 27 and the commit record aborted | 38 s, 33 s |
| Power loss of a worker and the standby; again before that worker had tasks | 11 s, 10 s |
| Power loss of the leader and a worker | 25 s, 27 s |
| One Weir machine's clock an hour ahead and the other's an hour behind, for 54 s; the leader cut off for 28 s of them | 19 s, 17 s |
| Power loss of all three machines: 2 row partitions committed; 31 and the commit record aborted | 47 s, 45 s |
| Power loss of the output broker between markers; its transaction log ended inside an earlier transaction | 30 s, 24 s |

All 557,609 input records were published. The 235 commit records and 762,681 rows were exact, and all 8 controls that apply were reported.
Each repair wrote to as many partitions as Kafka had aborted.

### New finding

14. **At `cf33f06`, a partial abort could lose rows without an error.** If the commit record was committed and the aborted partitions kept their leaders, the job continued,
    also after a restart, without 923 to 20,606 rows. That happened in 8 of 8 cases; the docs promised a halt. The guess that a surviving session alone would hide the loss
    was not confirmed: with one broker, the job halted. See [the fix](kafka-power-loss.md#if-kafka-aborts-the-rest-first).

### Promises at `d9d1b5e`

| Promise | Result |
| --- | --- |
| P1: the saved checkpoint, epoch and term never decrease; each saved checkpoint is published | Held, also through a power loss of all of Weir and ZooKeeper |
| P2: nothing is visible before it is saved; each commit record is an exact prefix; visible rows never change | Held. Until a repair, only part of a checkpoint is visible, as documented |
| P3: log order for each key. P4: no input is dropped, skipped or partly applied | Held |
| P5: about two intervals without faults | Held at 10 s. **In the first minute: 2.1, 5.7 and 6.4 intervals at 5, 3 and 2 s** on the overloaded machine, and about 2.3 at 3 s on four machines. Later at most 1.7 |
| P5: output resumes without an operator, and replay catches up | Held |
| Two intervals through the loss of a worker | 11 to 14 s at a 10 s interval. **Not at 3 and 2 s**, or at 5 s together with the leader |
| After a partial abort, only what is missing is published, and the checkpoint has one commit record | Held |
| A lost Kafka transaction is completed or published again; a blocked id is replaced; no row is repeated | Held |
| Kafka rows are committed and in checkpoint order, and each key is in one partition and in order | Held |
| Directory and PostgreSQL readers see whole checkpoints, which stay | Held, through kills only |
| A process of an old epoch changes nothing, and its writes are counted; safety depends on no clock | Held |
| Garbage collection keeps what checkpoints and savepoints need; stop, rescale and savepoints cause no gap or repeat | Held |
| A worker returns with a current, old, corrupt or empty disk, or its disk fills up; one ZooKeeper server loses its disk; state may exceed memory | Held |
| A cut-off worker or leader is replaced; a one-way cut excludes one worker; output resumes while a minority is cut off | Held. Tasks moved after 16 to 24 s, and a leader after 11 to 24 s |
| A job waits through an outage, says why, resumes, and does not stop the others | Held |
| Meter rules 1 to 6, heartbeats, revisions, alarms and periods; tumbling windows and late records | Held |
| Aborted records are not records; a new partition is read; a meter that moves is counted once; text forms change nothing | Held |
| A deleted offset, a recreated or compacted topic, a damaged checkpoint and a clock jump stop the job | Held |
| Other parameters, another job's output, a changed file and a missing CSV column are refused | Held |
| `weir run` resumes after a crash | Held. It exits with 3 if no input broker is up yet, so the script repeated it |
| The HTTP API needs a token, and the viewer cannot operate; stores and credentials are private | Held |

### Not checked at `d9d1b5e`

All that [the third check](#not-checked) left out, except the transaction timeout, and:

- On separate machines: the full load, more than two workers, replicated Kafka or MinIO, and a power loss of the input, PostgreSQL or a directory output.
- A real power loss that leaves the commit record visible and rows aborted: the one attempt lost that record's marker too. Only kills covered it.
- The repair of an aborted commit record under the full load: all three partial aborts there left it visible.
- The series of clock steps that caused finding 13, and secrets in logs.

## The third check

**Result. At `aa1ce04`, P1 to P4 held, and output always resumed without an operator.** In 27 minutes of faults on 21 machines, no row was wrong, lost, repeated
or early, no confirmed input was lost, and no job halted. The worst lag was 121 s, after a power loss of everything.

This check reproduced findings 10 and 11 of [the second](#the-second-check), and found two more faults, of which one lost rows. All four are fixed in that commit.

### Method

The recorder, model, load, machines and limits are [the second check's](#method-1). Its fault plan was rebuilt from its logs. They do not give the duration of the leader's
three cuts, which now last 40, 40 and 45 of their 45 s. The plan had hit findings 10 and 11 by chance, so these faults were added:

- A script watches the single broker's log segments and stops the broker at one stage of a commit: the commit record is written, a fifth of the row partitions
  have their marker, or the commit record has its marker. A power loss follows four times, first after less than a minute of load, and `kill -9` once.
- After the fourth, the broker stays down for 150 s, and a worker is killed 70 s into that outage.
- At `aa1ce04` only, all workers' clocks go back an hour three times, in ten steps over one checkpoint interval of the page view job, and stay there for 60 to 87 s.
  The broker's pause follows the third time. The last power loss comes 20 s later for that.

The verdict distinguishes wrong, lost and repeated rows, rows without a commit record, a halt, and a wait without end. The machines are virtual, and their speed varies.

### Runs on one machine

Each job is a `weir run` with its own broker, which is killed at one of those stages. Its transaction log then loses nothing, its last batch, half or all of it.
The 28 fixed cases cover both writers, a simultaneous kill of Weir, and `log.flush.interval.messages=1`. A random job gets eight kills, also between commits and
while rows are written, with up to nine batches, half or all of the log lost. A third of those jobs get a second kill during each repair, and one has three brokers.
The machine was loaded.

| Commit | Cases | Kills | Result |
| --- | --- | --- | --- |
| `81f0739` | 21 of the fixed | 21 | **6 lost rows, 8 left rows without a commit record**, and 1 more waited for all 120 s allowed; 6 were exact and continued |
| `81f0739` | Three brokers with the documented settings, nothing lost | 8 | Exact |
| `c5dcbc4` | Fixed; 12 random jobs | 32; 120 | Exact, but **two jobs waited** for all 120 s: an open transaction of a fallback id was fenced and never aborted |
| `9e1790a` | 18 random jobs | 190 | Exact. One ended early, because the script started it before its broker listened |
| `d14d969` | Fixed; 18 random jobs | 32; 192 | Exact; four further commits within 51 s |
| `aa1ce04` | The same | 32; 192 | Exact; within 43 s |

For finding 11, the whole load ran through a 150 s outage of the single broker, with a worker killed after 90 s. At `81f0739` the lag of the 2 s and 10 s jobs
was normal until that kill, and then rose to 79 and 90 s. At `bf5fad1` it was at most 8 and 12 s. The second check's 16 further checks held at `d14d969` and `aa1ce04`.

### Runs on separate machines

| | `d14d969` | `aa1ce04` |
| --- | --- | --- |
| Confirmed sends, all published | 37,200,028 | 37,673,533 |
| Exact commit records, and rows | 1,600; 138 M | 1,719; 141 M |
| Exact PostgreSQL snapshots, and checkpoint directories | 1,168; 1,579 | 1,195; 1,613 |
| A new job from the first of 11 savepoints | Exact | Exact |
| Refused stale frames, sink writes, metadata writes and acknowledgements, at least | 4,122; 18; 1; 2 | 942; 13; 8; 3 |
| All jobs caught up under load, after the last power loss | 164 s | 162 s |
| Controls reported | 9 of 9 | 9 of 9 |

Each run had 10 rescales, and no recovery without a fault. **Each of the single broker's seven power losses took its whole transaction log**, in both runs.

At `d14d969` the verdict script failed, because an input topic held 21 records twice. The recorder's stock idempotent producer had raised its epoch during a full
power loss and sent two batches again: all replicas had the same bytes under producer epochs 0 and 1. Weir does not write that topic, and its rows were exact for that log.
The script was not changed, and passed at `aa1ce04`.

The table has the worst lag in seconds at `d14d969` / `aa1ce04`. With an asterisk, the job had not caught up before the fault. The 2 s job's figures include its rescales.

| Fault, in order | 10 s job | 3 s job | 2 s job |
| --- | --- | --- | --- |
| None; the first 40 / 59 s | 13 / 14 | 6 / 8 | 8 / 7 |
| Power loss of the single broker, with 20 of 97 markers written | 13 / 13 | 31 / 33 | 7 / 5 |
| Publishing worker paused for 21 s before its commit | 16 / 15 | 30* / 12 | 11 / 11 |
| The single broker killed between markers; a worker killed just after a barrier, with an empty disk | 20 / 12 | 22 / 29 | 13 / 8 |
| Standby cut from the workers | 12 / 9 | 8 / 9 | 7 / 9 |
| Worker cut from Kafka for 55 s | 24 / 25 | 25 / 26 | 26 / 27 |
| Power loss of a broker | 21 / 14 | 14 / 10 | 20 / 13 |
| Power loss of the single broker, with the commit record visible; of the leader | 20 / 15 | 33 / 34 | 25 / 11 |
| Power loss of a MinIO server and a worker | 20 / 16 | 22 / 15 | 27 / 14 |
| Power loss of the single broker; PostgreSQL; a ZooKeeper server that returns empty | 13 / 17 | 30 / 30 | 9 / 16* |
| Clocks an hour ahead and behind; finding 13 | 14 / 12 | 6 / 5 | 8 / 5 |
| Two workers' disks full | 16 / 13 | 16 / 10 | 14 / 19 |
| Power loss of the single broker before the first marker; a corrupt and an old disk | 21 / 19 | 36 / 40 | 28* / 21* |
| Worker destroyed | 18 / 19 | 12 / 15 | 17 / 18 |
| Power loss of everything but the single broker | 89 / 97 | 75 / 80* | 109* / 104* |
| Leader paused before a save, and then its successor | 30 / 21 | 12 / 10 | 71* / 82* |
| Leader cut from the workers; replaced after 11 s | 37 / 26 | 17 / 19 | 45* / 20 |
| Leader unreachable for them one way; replaced after 12 s | 24 / 30 | 17 / 19 | 32* / 23 |
| Leader cut from MinIO; replaced after 24 s | 41 / 36 | 32 / 28 | 38* / 32 |
| Power loss of the single broker, and a one-way cut between workers | 34 / 41 | 45 / 55 | 36* / 34 |
| Worker cut from MinIO | 40 / 42 | 39 / 40 | 34 / 34 |
| The single broker down for 150 s: the first 70 s | 14 / 12 | 76 / 74 | 16 / 16 |
| The rest, after a worker was killed | 20 / 29 | 180* / 175* | 18 / 17 |
| The leader, a worker and one server of each kind cut off for 70 s | 39 / 41 | 132* / 88* | 35 / 40 |
| A broker paused for 25 s | 34 / 17 | 14 / 12 | 30* / 19* |
| Power loss of everything | 122 / 103 | 95 / 106 | 118 / 121 |

### Findings

Of the second check's:

- **7 remains, and was larger**: after the last power loss, the first checkpoint took up to 65 and 57 s to align. `docs/architecture.md` states that limit.
- **8 is smaller.** 7 of 6,472 and 3 of 5,796 samples of task threads were in a remote read.
- **10 was wider than recorded, and is fixed.** With any tail of the log lost between the first and the last marker, rows were aborted under a visible commit record,
  or stayed visible without one. See [the repair](kafka-power-loss.md).
- **11 is fixed.** The guess that any long outage of a sink would cause it was not confirmed: 90 s of outage changed no other job's lag until a recovery followed.

New:

12. **At `81f0739`, `kill -9` of a single broker could lose rows, with nothing lost from its disk and with the documented flush setting.** A starting broker finds no
    leader for its own partitions, skips their commit markers as "likely deleted already", and can still record the transaction as complete. Weir then aborted the open rows
    and halted. It happened in 6 of 9 kills between markers. Three brokers logged the same line, but lost nothing in 8 kills. Fixed in `c5dcbc4`.
13. **At `d14d969`, `--kafka-writer producer` stalled when the worker's clock went back an hour.** The page view job's publisher waited in `ProducerWriter.writeChunks` for 69 s,
    until an unrelated fault restarted it. Inferred: the stock producer's timeouts use the wall clock, so it would have waited for the hour. See [the fix](wall-clock.md).
    At `aa1ce04`, one of the three series of clock steps caused the stall; the write timed out after 30 s and was repeated, for a lag of 35 s. With the broker's pause, lag was 30 s.

### Promises

These differ from [the second check's table](#promises-1), or are new. All of its other promises held again at `aa1ce04`.

| Promise | Result at `aa1ce04` |
| --- | --- |
| P1: the saved checkpoint, epoch and term never decrease; each saved checkpoint is published | Held |
| P2: all visible rows together are a prefix, with no gap; Kafka rows are committed and in order | Held. After a broker fails between markers, only part of that checkpoint is visible until the repair, as documented |
| P5: about two intervals without faults | Held at 10 and 5 s, with at most 1.4 and 2.1 intervals. **At 3 and 2 s, 2.7 and 3.7 intervals** in the first minute |
| P5: output resumes without an operator, and replay catches up | Held |
| Two intervals through the loss of a worker | At a 10 s interval, 12 to 19 s. **29 s with one more worker excluded and one job blocked. Not at 3 and 2 s** |
| What is queued ahead of a barrier drains in about 100 ms | **Not with cold caches**, as documented; finding 7 |
| A lost Kafka transaction is completed if a partition has committed it, and otherwise published again; no row is repeated | Held: three were completed and two published again, and all on one machine |
| A transaction log that ends inside an earlier transaction does not block the job | Held, on one machine |
| A job that waits for its sink does not stop the others, says why, and resumes | Held |
| Publication is repeated after about 30 s without progress | Held; not at `d14d969`, finding 13 |
| Garbage collection keeps what checkpoints and savepoints need | Held: `state inspect`, and a job from a savepoint that was 26 minutes old |
| A one-way cut between two workers excludes one | Held |
| Output resumes while a minority is cut off | Held, after 16 to 38 s |

### Not checked

All that [the second check](#not-checked-1) left out, and:

- The repair with ACLs, other broker versions, compacted or unsynced output topics, or after retention or the transaction timeout has passed.
- The replacement of a stalled `KafkaConsumer`: the job kept reading through the clock steps, but no replacement was observed.
- A job that starts while another is blocked, and the heap that a blocked job holds.

## The second check

**Result. The last run, of `084b3f4`, failed.** A single broker without the documented flush setting lost power during a commit. Part of that checkpoint
stayed visible without its commit record (P2), and the job never published again (P5). The waiting job then starved the others on its workers, whose lag reached 404 s.
Neither fault is fixed in that commit; see findings 10 and 11.

In every run of the first two checks, the rows of every visible commit record were exact, and no confirmed input was lost. The same plan at `189a13b` triggered neither fault:
every job caught up under load, and the worst lag was 115 s, against 356 s in [the first check](#the-first-check).

### Method

A new recorder and new fault scripts, not in this repository, follow [the first check's method](#method-2). They share no code with Weir, and read ZooKeeper
with the stock client. The meter model is that of the independent checker, which this project wrote before the engine. The differences:

- Five jobs share the workers. Three meter jobs read 600,000 meters at 20,000 records/s, with intervals of 2, 3 and 10 s, and reach about 270 MB of state each.
  The 3 s job writes to a single broker with default flush settings, and the 2 s job takes a savepoint or is rescaled every 75 s.
  A fourth writes 1,000 records/s to PostgreSQL. The page view example reads 2,000 records/s with `--kafka-reader consumer` and `--kafka-writer producer`.
- On the PostgreSQL machine, `weir run` writes a directory through the same power losses.
- Event time runs 20 times as fast, so a window closes every 45 s. The retention is 16 windows, and 6.5% of the readings are spread over them.
- While a job is stalled, each worker samples its stacks and probes the MinIO servers.
- Nine controls falsify a row count, a row, a send, an appearance, a commit record (twice), the metadata, a last offset and a PostgreSQL snapshot. Each was reported in every run.

21 machines, set up by that commit's `deploy/hosts`, which has shorter server timeouts than in the first check: 3 brokers, 4 MinIO servers, the single broker and
PostgreSQL with two cores each; 3 ZooKeeper servers and 2 coordinators with one; 6 workers with four; and a client. Two workers had `--state-memory 96m` **to the end**.
The machines are virtual and their speed varies. The brokers were 50 to 85% busy without faults.

### Runs

| Commit | Run | Records of each large job | Result |
| --- | --- | --- | --- |
| `b2b0cce` | One machine, to debug the recorder; 9 faults | 0.6 M | Exact |
| `90a25a1` | Separate machines, to debug the scripts; 5 faults | 2.3 M | Exact |
| `189a13b` | Ended after 4 minutes: one MinIO machine lost half of its CPU time to its host. Uploads took up to 22 s, and lag was 33 s before any fault and at least 76 s after two. That machine was replaced, and the same plan started again | 5.1 M | Exact |
| `189a13b` | The full run, 24 minutes | 29.1 M | Exact |
| `084b3f4` | The same plan on new machines, 25 minutes | 30.1 M | **Failed for the 3 s job**; the others were exact |

### The full run of `189a13b`

All 33,488,121 sends were confirmed and published. The five jobs' 1,526 commit records and 125 M rows were exact, as were 1,045 PostgreSQL snapshots,
1,730 checkpoint directories, and a new job from the first of 10 savepoints. There were 9 rescales, and no recovery without a fault.
Refused stale writes: at least 954 frames, 17 sink writes, 3 metadata writes and 1 acknowledgement.

The table has the worst lag in seconds. The jobs had caught up before each fault, unless a figure has an asterisk. The 2 s job's figures include its rescales.

| Fault, in order | 10 s job | 3 s job | 2 s job |
| --- | --- | --- | --- |
| None; the first 75 s | 15 | 9 | 10 |
| Publishing worker paused for 21 s before its commit | 16 | 12 | 11 |
| Worker killed just after a barrier; empty disk | 13 | 12 | 9 |
| Standby cut from the workers | 12 | 9* | 9* |
| Worker cut from Kafka for 55 s; its tasks moved after 16 s | 26 | 25 | 27 |
| Power loss of a broker | 20 | 11 | 14 |
| Power loss of the leader | 21 | 14 | 13 |
| Power loss of a MinIO server and a worker | 21 | 20 | 26 |
| Power loss of the single broker; PostgreSQL; a ZooKeeper server that returns empty | 13 | 27 | 9 |
| The leader's and a worker's clock an hour ahead, and two workers' an hour behind, for 25 s | 13 | 6 | 7 |
| Two workers' disks full for 30 s | 20 | 9 | 15 |
| Two workers killed; a corrupt and an old disk | 29 | 22 | 27 |
| Worker destroyed | 20 | 20 | 17 |
| Power loss of everything but the single broker | 80 | 75 | 87 |
| Leader paused before a save, and then its successor | 25* | 14 | 91* |
| Leader cut from the workers; replaced after 11 s | 27 | 19 | 39* |
| Leader unreachable for them one way; replaced after 12 s | 31 | 18 | 29 |
| Leader cut from MinIO; replaced after 24 s | 42 | 35 | 40 |
| Power loss of the single broker, and a one-way cut between workers | 40 | 49 | 50* |
| Worker cut from MinIO; its tasks moved after 18 s | 45 | 50 | 41 |
| The leader, a worker and one server of each kind cut off for 70 s | 66 | 57 | 76 |
| A broker paused for 25 s | 20 | 11 | 33* |
| Power loss of everything | 88 | 93 | 115 |

On one machine, 16 further checks of `189a13b` covered `weir run` through 10 kills, the halts and refusals, file formats, tokens and file modes. All held.

### The full run of `084b3f4`

All 34,652,636 sends were confirmed and kept. Four jobs published all of their input: 1,844 commit records and 80 M rows were exact, as were 1,150 PostgreSQL snapshots and
1,662 checkpoint directories. The 3 s job's 109 commit records were exact, but they covered only 6.9 M of its 30.1 M records.

| Fault, in order | 10 s job | 3 s job | 2 s job |
| --- | --- | --- | --- |
| None; the first 75 s | 13 | 8 | 8 |
| Publishing worker paused; a worker killed; standby cut off | 14, 14, 12 | 12, 16, 5 | 11, 10, 10 |
| Worker cut from Kafka | 27 | 26 | 29 |
| Power loss of a broker; the leader; a MinIO server and a worker | 21, 22, 31 | 12, 11, 24 | 14, 15, 42 |
| Power loss of the single broker, PostgreSQL and a ZooKeeper server | 15 | No output for the remaining 21 minutes | 55* |
| Clock skew; full disks | 13, 33 | | 7, 40 |
| A corrupt and an old disk; a worker destroyed | 63*, 84* | | 90*, 190* |
| Power loss of everything but the single broker; the four faults of the leader | 217* | | 385* |
| A one-way cut between workers; a worker cut from MinIO | 40*, 54 | | 157*, 91* |
| A minority cut off for 70 s; a broker paused | 174*, 233* | | 216*, 275* |
| Power loss of everything | 319* | | 404* |

From the full disks on, these figures show finding 11 more than the fault. The minority was cut off without the earlier run's 88 s for catching up, for lack of time.
The 10 s and 2 s jobs had not caught up when the load ended, 194 s after the last power loss. The waiting job was cancelled 79 s later, to drain the last backlog.
The 16 checks on one machine held again.

### Findings

Of the first check's, at `189a13b`:

- **1 is much smaller.** After the last power loss all jobs caught up within 150 s, with the load and the small memory still in place.
- **2 was not seen.** None of 3,984 samples of task threads was in a remote read for a timer.
- **3 is smaller.** All five jobs published during the partition; see finding 6.
- **4 remains**, as documented.

New at `189a13b`; none changes a result:

5. **With several jobs, a one-way cut between two workers excluded both** for 5 minutes; `docs/guarantees.md` promises one. Each job counts broken links by itself and
   breaks a tie by the direction of its last report. The next fault then left three of six workers, two of them with small memory. Fixed: `084b3f4` excluded one.
6. **Output resumed 22 to 45 s after the minority was cut off**; `docs/guarantees.md` said 11 to 18 s, and now has this range. The standby led after 5 s, Kafka had leaders after 11 s, MinIO answered
   after 13 to 20 s, and the 10 s job had restored after 21 s. Its first checkpoint then took 22 s to align, for 31,000 rows. Task threads were idle, lookups waited
   for MinIO, and the three servers were 40 to 98% busy and took about 100 to 500 ms for a read. Finding 5 made it worse: the new leader gave tasks to the two workers whose caches were 3 minutes old.
   At `084b3f4`, under finding 11, it took 27 to 62 s.
7. **With cold caches, alignment is not bounded by time.** The first checkpoint after the last power loss took 29 to 36 s to align, and after a move of tasks often 4 to 8 s.
   `docs/architecture.md` says that what is queued ahead of a barrier drains in about 100 ms.
8. **A record can still block its task on S3.** 13 of the 3,984 samples were in `processRecord`, all reading a table's index.
9. **A full disk logs a warning for each table**: about 2,000 lines in 30 s on two workers. At `084b3f4` there were about 100.

New at `084b3f4`, in code that `189a13b` has too:

10. **A broker that loses its whole transaction log leaves part of a checkpoint visible, and the job waiting without end.** The single broker lost power about 0.2 s after a commit record was written. The rows and
    that record were on disk, but only some partitions had their commit marker, and the transaction log's partition came back empty.
    **5,683 of the checkpoint's 33,436 rows stayed visible, and its commit record never appeared.** Weir recorded the checkpoint as published, presumably because Kafka had
    confirmed the commit. The transactional id then got a new producer id, and `HangingTransactions` handles only the current one. The status said "another producer has an open transaction"
    through all later restarts of the job and the broker. The broker lacked `log.flush.interval.messages=1`, which `docs/kafka-output.md`
    requires of a single broker. But that page also said that Weir aborts forgotten transactions and continues. Its remedy, to continue on another output, was not tried; from the last visible commit record, it would repeat those rows.
11. **A job whose sink is blocked can starve the other jobs on its workers.** With no fault active, each of the three other meter jobs read about 75 records/s, and the 10 s job
    took a checkpoint every 2 s. Task threads were idle. When the waiting job was cancelled, the 2 s job's replay rose from about 50,000 to 300,000 records/s.
    The cause, from reading the code: changed rows may fill a third of a worker's state memory, summed over all jobs, and beyond that every store with a change stops.
    A job with two unpublished checkpoints takes no further one, so it never releases its share. Small state memory reaches that limit sooner; any long outage of one sink should do the same.

### Promises

| Promise | Result at `189a13b` and `084b3f4` |
| --- | --- |
| P1: the saved checkpoint, epoch and term never decrease; each saved checkpoint is published | Nothing decreased, through two full power losses in each run. **The waiting job's last saved checkpoints never became visible**; finding 10. That every task acknowledged is seen only through the rows |
| P2: nothing is visible before it is saved; each commit record is an exact prefix; visible rows never change | Held, at the resolution of a metadata read, which each first appearance starts |
| P2: all visible rows together are a prefix, with no gap | Held with the documented server settings. **Not on the single broker at `084b3f4`**; finding 10 |
| P3: log order for each key | Held: repeats with other values, and late readings, gave the model's rows |
| P4: no input is dropped, skipped or partly applied | Held; the waiting job stopped its intake |
| P5: about two intervals without faults | Held at 10 and 5 s, with at most 2.0 intervals. At 3 and 2 s it was usually 3 to 6 s, and at worst 3.0 and 4.9 intervals in the first minute |
| P5: output resumes without an operator, and replay catches up | Held at `189a13b`. **Not at `084b3f4`**; findings 10 and 11 |
| Two intervals through the loss of a worker | At a 10 s interval: 13 to 20 s; 21 and 31 s with a MinIO server, and 29 s for two workers. Not at 3 and 2 s, or under finding 11 |
| What is queued ahead of a barrier drains in about 100 ms | **Not with cold caches**; finding 7 |
| A process of an old epoch changes nothing, and its writes are counted | Held |
| Safety depends on no clock | Held |
| Garbage collection keeps what checkpoints and savepoints need | Held: `state inspect`, and at `189a13b` a job from a savepoint that was 23 minutes old. At `084b3f4` that job read all input, but its comparison timed out |
| A worker returns with a current, old, corrupt or empty disk, or its disk fills up; one ZooKeeper server loses its disk | Held |
| A cut-off worker or leader is replaced, in about the documented times | Held |
| A one-way cut between two workers excludes one | Held at `084b3f4`; finding 5 |
| Output resumes while a minority is cut off | Held, after 22 to 62 s, except for the job that was already waiting; finding 6 |
| After a power loss takes the tail of Kafka's transaction log, the job continues | **Not when the whole log is lost**; finding 10 |
| A job waits through the outage of a server, says why, and resumes; so does a cluster that loses power | Held with the documented server settings |
| Stop, rescale and savepoints cause no gap or repeat; a confirmed savepoint is kept | Held |
| State may exceed memory | Held |
| Kafka output: committed rows only, in checkpoint order, and each key in one partition and in order | Held, apart from finding 10; keys on one meter in 16, the busy meters and all feeders |
| A power loss of Kafka repeats no row | Held: in each run, 3 times on the single broker and twice on all three |
| Directory and PostgreSQL readers see whole checkpoints, which stay | Held, through 3 power losses each |
| Meter rules 1 to 6, heartbeats, revisions, alarms, periods; each record counted once | Held |
| Tumbling windows and late records, in a job from a jar | Held |
| Aborted records are not records; a new partition is read; a meter that moves is counted once | Held |
| A deleted offset, or a recreated or compacted topic, stops the job | Held |
| A damaged checkpoint halts the job, which resumes after a repair | Held |
| A clock jump publishes the prefix and halts; `accept` and `reject` continue | Held |
| Other parameters, another job's output, a changed file and a missing CSV column are refused | Held |
| BOM, CRLF, quoting, spaces and header order change nothing | Held, on one file |
| `weir run` resumes after a crash | Held. It exits if no broker is up yet, so the script repeated it |
| The HTTP API needs a token, and the viewer cannot operate; stores and credentials are private; logs hold no secret | Held |

### Not checked

- Speed, capacity and the lag targets at their stated loads; state of more than 270 MB for a job.
- Sliding and session windows, joins, list state, schema changes, the test harness and custom connectors.
- Halts for a throwing record, a truncated input log, lost output rows or a ZooKeeper that lost writes; continuing in another cluster.
- A full output disk, a paused MinIO server, SASL, AWS S3 and NFS; replicated brokers without `log.flush.interval.messages=1`.
- Authentication and frame limits of the node ports and ZooKeeper, the values of metrics, and the dashboard.
- Only in the first check: cancel, drain, upgrades, a paused collector, state beyond the disk cache, and plain HTTP off loopback.

## The first check

**Result.** No wrong, lost, repeated or early row, and no lost confirmed record. P1 to P4 held in every run.
Output always resumed without an operator, but **replay with late readings was much too slow**, and lag reached 356 s. See the findings.

The run on separate machines is of `5d9f237`. Two small fixes to the detection of cut-off workers followed it (`6de720f`, `8db8838`);
they had only the last run on one machine.

### Method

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

### Runs on one machine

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

### The run on separate machines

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

### Findings

None changes a result, and none was fixed before the second check began.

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

### Promises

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

### Not checked

- Speed, capacity and the lag targets at their stated loads.
- Jobs other than the meter job, so windows, joins, map and list state, schema changes, the test harness and custom connectors.
- Halts for a damaged snapshot, a throwing record, a truncated input log, lost output rows or a ZooKeeper that lost writes; continuing in another cluster.
- Clock skew, full disks, an old worker disk, `--on-clock-jump accept`, `--kafka-writer producer`, `--kafka-reader consumer`, SASL, AWS S3 and NFS.
- Directory and PostgreSQL output on separate machines or through a power loss; replicated brokers without `log.flush.interval.messages=1`.
- Authentication and frame limits of the node ports and ZooKeeper, secrets in logs, file modes, metrics and the dashboard.
