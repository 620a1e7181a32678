# Independent tests of change streams, joins and asynchronous calls

The tester wrote none of the code. The tests ran real processes on one loaded machine: up to three workers and two coordinators, three Kafka brokers and PostgreSQL.
The models were SQL in SQLite and some Python. The builds were those from 1b2a16f5 to 1559723e. The scripts are not in the repository.

## Runs

Faults were kills and pauses of workers and leaders, a lost disk, and the commands rescale, upgrade, savepoint, stop and cancel. No run had a wrong row.

| Job | Conditions, each in at least one run | Faults | Records | Checked |
| --- | --- | --- | --- | --- |
| Ten change streams: chained, self and key joins, nested aggregates | Compaction with tombstones of 1 s; aborted transactions; 3 to 8 MiB of state memory; forks, an import and an added PostgreSQL sink | 37 in three runs | 723,000 | 246 commits with `"complete": true`, each against the query at its offsets |
| Up to 26 streams: interval, window, as-of and unbounded joins, sorting, deduplication, top-N, distinct counts, ordered state, and chains of them | Ties and late records; 3 or 4 MiB of state memory; asynchronous calls; a new record component; a fork and an import | 49 in four runs | 370,000 | All rows at the end. Ties after a join equalled those at parallelism 1 |
| `mapRecordsAsync` before, between and after two shuffles, and after callbacks | An HTTP server with slow, reordered and failed answers; erasures; a fork | 12 | 150,000 | Every commit, and log order in the second function |
| Sliding windows of up to 1,100 panes, and sessions, with lists as accumulators | State saved by 2600439c; four parallelisms; a new accumulator component | 4 restarts | 83,000 | All rows at the end |
| Rows of 4 KB to Kafka | A policy that refuses `flush.messages`; kills and pauses of brokers too | 16 | 164,000 | Every commit |

Debezium 3.2.2 captured a real PostgreSQL, with and without envelopes: composite and changed keys, deletes, decimals, times, arrays and JSON were exact. A NaN or an infinite number is an invalid record.
An erasure in a join, sort, deduplication, window or ordered state left nothing of the key in an export, and changed no other key's rows.
The Java client, given only a standby's URL, got 1,328 right answers and no error through a change of leader and a rescale.

## Finds

Random faults found nothing. Three of the finds came from one question: which accepted upgrade changes the meaning of saved state?

| Find | State |
| --- | --- |
| Debezium's placeholder of an unchanged `int[]`, `bigint[]`, `uuid[]` or `hstore` became the column's value | Fixed by f7738706; test repeated |
| An upgrade from an inner to a left join, or with an added `filterRows`, was accepted and left wrong rows | Fixed by 02c02772; test repeated |
| Adding or dropping an unrelated source reversed ties in saved state, even within one partition | Fixed by 3d9170d8; test repeated |
| An asynchronous call before `writeUpserts` halted a start from a savepoint | Fixed by 375493eb; test repeated |
| After an upgrade that postpones the end of `groupUntil`, or removes it, a total of 305 was written as 5 | Fixed by 1cb834af |
| An erasure in `selectTop` demands `withDeletes`, and then writes no delete; later ranks mix with the old ones | Fixed by 1cb834af |
| Kafka's JSON converter sends a column's default instead of null, unless it has `replace.null.with.default=false` | A setting for the manual |

Not tested: a power loss of unsynced topics, SASL, a changed cluster id, a real managed service, change streams from files or into Kafka and Iceberg, idle partitions in joins, and rates above 2,000 records/s except in a backlog.

## Review of changed tests

| Test | Verdict |
| --- | --- |
| `PublicationRequestTest.newWriterLooksUpNoTopic…` | As strict for its purpose. It permits exactly one metadata response, without topics, so a lookup of a topic or a second connection fails it |
| `AddedSinkScanTest`, `SavedKeyOrderTest`, `LedgerJob` | As strict. They declare `forwardSavedKeys()` where they relied on it, no assertion is weaker, and the halt without it has tests of its own |
| `ErasureTest` | Same assertions, and one more test. Its source now always reports that it has caught up, so no test erases in a source that never does |

The review read the diffs and ran no mutation.
