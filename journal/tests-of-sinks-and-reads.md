# Independent tests of several sinks, Iceberg, deletes and reads

The tests started from the brief, the manual and the code, without the authors' notes. They ran real processes on one loaded machine:
three workers, two coordinators, three Kafka brokers, MinIO, and two PostgreSQL servers, for the output and for Iceberg's JDBC catalog.
The scripts are not in the repository.

## Promises and checks

A model in Python, which shares no code with Weir, computed every expected row from the input topic.

| Promise | Check |
| --- | --- |
| Each sink shows whole checkpoints, each once, also when it combines them | The appended rows of every commit equal the model's between its offsets and the previous ones. Sinks agree on each checkpoint's offsets |
| One upsert for each key, with nulls and deletes | Every commit in Kafka and in directories; a PostgreSQL snapshot every 6 s during the faults; four Iceberg snapshots |
| No answer is rolled back or ahead of the output | Each answer's checkpoint has a commit record, and its value equals the model's there. With all sinks down, answers stayed at checkpoint 12 while 43 was saved |
| `min_checkpoint` never goes back | One of the two clients passed its last checkpoint |
| No command causes a gap | Directed cases: savepoint, backup, continuation, and adding, moving and dropping a sink |
| Other engines may rewrite tables and expire snapshots | PyIceberg did both while the job committed and workers were killed |

## Runs under faults

Faults and commands were kills and pauses of workers, leaders and servers, a lost disk, a kill of all nodes, rescale, upgrade, savepoint, stop and cancel.
Each run used those that fit its subject. An outage of a server overlapped with another fault or command. **No row and no answer was wrong.**

| Commit | Job and sinks | Faults and commands | Records | Answers |
| --- | --- | --- | --- | --- |
| 65764c22 | A ledger with deletes: Kafka, PostgreSQL, Iceberg, Parquet, JSON Lines | 30 | 197,760 | 24,986 |
| 65764c22 | Meter: alarms to Kafka, bills to PostgreSQL, usage to Iceberg; snapshots on MinIO | 15 | 374,217 | 10,191 |
| 65764c22 | Ledger: Iceberg, Kafka, PostgreSQL; small limits on the backlog and on combined rows | 24 | 178,560 | 20,806 |
| 18e1b718 | Ledger: PostgreSQL with `writers=4`, Kafka, Iceberg. A proxy also lost the responses of 82 commits, and delivered 74 after their connection had closed | 22 | 278,700 | 17,225 |
| 18e1b718 | Meter, as above | 19 | 218,813 | 15,059 |
| 795c70d0 | Ledger: Kafka alone, with kills and pauses of brokers and workers | 18 | 388,200 | 18,038 |

The longest gap between answers was 3.3 s, except in the two runs that killed all nodes. In the first meter run, the script restarted nodes while MinIO was down, so the job ran for only half of the time.

## Finds

Random faults found nothing. All finds came from reading the code, and from following the manual with default options. Each of the first five passed without its trigger.

| Trigger | Effect | After the fix |
| --- | --- | --- |
| An Iceberg upsert key of type `UUID` | Iceberg's Java planner compares UUIDs as signed, and Parquet's bounds are unsigned. It dropped the equality deletes: 529 rows for 172 keys | 172 rows |
| A backup or savepoint while Iceberg waits for its commit interval | The old output had 0 of 100 rows, and the new job started after them | 100 rows |
| A loss of ZooKeeper while two sinks are at different checkpoints | No checkpoint was accepted, except by losing the lagging sink's rows | Lagging Iceberg, PostgreSQL and Kafka sinks were completed exactly |
| An upsert stream leaves the default sink, and returns | Keys that were deleted meanwhile stayed, with `"complete": true` | Refused |
| A rollback of an Iceberg table to a compaction's snapshot whose ancestors have expired | The job continued without the rows | Halts |
| Moving the stream that a sink is named after | Refused with a false cause | Not repeated |

The repair of a lagging sink commits each checkpoint separately: 46 s for backlogs of 57, 28 and 9 checkpoints. A full backlog was not measured.

A wrong guess: an Iceberg table that an upgrade had added lacked keys in its first snapshot. That commit had `"complete": false`, so the checker was wrong.

**Not tested:** a REST catalog, a real Spark, Trino or Flink, compaction of an upsert table, cuts between nodes other than pauses, the Java client, a pooler, and more than 2,000 records/s.

## Review of changed tests

The modified and deleted assertions from 9bb51a79 to c04d7ba8 are as strict as before, or follow a documented change, except these, which have since been tightened:

- `ReadBudgetTest` was deleted with its class. No test that replaces it bounds the memory of concurrent verifications, which `StoreRequests` now limits to four for each worker.
- `SavedStateTest.stopContinuesBeyondTheCheckpointTimeoutWhileItsReadsComplete` delays a read by 12 minutes instead of each by 6, so it no longer tests what its name says.
- With several sinks, `ProtocolChecker` skips its bound on unpublished checkpoints. Only one scripted test checks `--max-sink-backlog`.
- `ArchitectureTest` lets the verifier use all of `dev.weir.iceberg`, and so share the sink's code. It uses three classes, to open tables; the rule could name them.
