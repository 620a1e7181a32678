# Independent tests of erasure, added sinks and concurrent commands

The tester wrote none of the code. The tests ran real processes on one loaded machine: three workers, two coordinators, three Kafka brokers, PostgreSQL, PgBouncer, MinIO and SeaweedFS.
The scripts are not in the repository.

## Runs under faults

The job has a value, a map, a list, two time maps, shared and single timers, and a checkpoint callback. It writes to a directory, Kafka, PostgreSQL and Iceberg.
A model in Python computed the rows from the input topic. It checked the upserts and sampled tables of each sink, all appended rows, each read, and that each confirmed erasure is in the commit records once and no refused one is.
Faults were kills and pauses of nodes and servers, a lost disk, and the commands rescale, upgrade, savepoint, stop and cancel. All runs used 7c68a8a9.

| Run | Faults and commands | Records | Erasures | Reads | Result |
| --- | --- | --- | --- | --- | --- |
| Four fixed sinks | 26 | 328,950 | 276 | 10,571 | Exact, except for one erasure that the checker misplaced |
| Three sinks added by upgrades; a REST catalog; PgBouncer in transaction mode | 27 | 244,600 | 148 | 26,907 | Exact |
| The same with a JDBC catalog, and `writers=4` | 25 | 358,950 | 140 | 25,935 | Exact |

The checker's mistake: it took a combined commit's list of erasures for a key's second erasure. The directory's commit records showed both where the rows had them. The later runs used the corrected checker.
Most reads of those runs were the Java client's. None went back, and 12 failed after their 5 s.

Another run sent 106 commands in bursts of up to three, most with a kill, pause or shutdown of the leader or a kill of a worker.
Every exit code agreed with the job's state, parallelism, version and savepoints afterwards, and the output was exact.

The meter job lost all of a meter's bills in Kafka, PostgreSQL and Iceberg, across two periods and two changes of `--erasable`. Late readings then started a new bill, as documented.

## Finds

Random faults found nothing. All finds came from reading the code.

| Commit | Trigger | Effect |
| --- | --- | --- |
| 7c68a8a9 | An erasure while the job has a backlog | The backlog gave the meter a bill of 16 of its 400 readings. Passes at ebc23d66 |
| 7c68a8a9 | An erased key with NUL or an unpaired surrogate | PostgreSQL refused the saved commit record for good. Passes at ebc23d66 |
| 7c68a8a9 | An upgrade removes a sink that is down, without `--drop-saved` | All sinks stopped. The corrected command joined the pending one, and hung too |
| 7c68a8a9 | An erasure after a stream has moved | The old sink keeps the row, and nothing says so |
| ebc23d66 | The key's last record is behind an open transaction, or in a new partition, or precedes a command that joins a pending erasure | The erasure succeeded, and the row returned. It also succeeded while all brokers were paused |
| ebc23d66 | An erasure with file input | It had not ended after 150 s, and the status did not mention it |
| ebc23d66 | `processSavedKey` emits through a checkpoint callback, in a job from a savepoint | A later function counted 200 for 100, without a halt |
| ebc23d66 | A read with only a standby's URL | `weir state get --read` and the Java client failed |

At 1faab68f, the removal of the sink is refused after 30 s while the job continues, and the corrected command works. The erasure waits for the open transaction and the new partition, and takes about 8 s.
A second, equal erasure is refused, and the callback halts the job. The moved stream, file input and the standby were not tested again.

## The chart and the status

The chart's rendered commands ran as local processes, with other ports and paths, TLS, and credentials laid out like a Secret's volume. The ready files, `/health` and a drain through the standby worked.
The headroom was 0.87 while the busier worker used 0.22 of 2 cores. With a paused sink, the job was degraded within 12 s, and named that sink.

**Not tested:** containers, headroom under overload, network cuts other than pauses, erasure in a job with reference tables, and more than 1,500 records/s under faults.
