# Independent test of the promises

Method: the meter job ran on real processes, with three Kafka brokers, PostgreSQL, Iceberg and MinIO, at about 7,000 records/s with hot keys and late, repeated and invalid readings.
Processes and servers were killed or paused at random, and disks were emptied, among upgrades, rescales, savepoints, stops, cancels and erasures.
Meanwhile a packet filter cut one process off (from all, one way, or from Kafka, the store or one peer), dropped 12% of its packets or limited it to 150 kB/s, or a worker was paused for 90% of its time.
A checker in Python, which shares no code with Weir, computed every row from the input topic. It has its own Avro, Protobuf and murmur2 code. It fails if one reading is changed by 1 mWh.

| Build | Sinks of billing, usage, alarms | Workers | Records | Faults and commands | Erasures | Reads |
| --- | --- | --- | --- | --- | --- | --- |
| 4118a679 | PostgreSQL, Avro, Iceberg | 3 | 1,948,543 | 31 | 12 | 18,128 |
| 4118a679 | Kafka, Iceberg, PostgreSQL | 3 | 2,235,695 | 42 | 18 | 23,817 |
| 4118a679 | Kafka, Avro, Protobuf | 20, so with relays | 2,462,827 | 23 | 12 | 15,300 |
| 082c33aa | Iceberg, PostgreSQL, Protobuf | 3 | 3,163,022 | 41 | 16 | 31,583 |

| Promise | Check | Result |
| --- | --- | --- |
| P1, P2, fencing | Each commit of each sink has exactly the rows of its offsets and watermark; bill tables are sampled. Sinks agree, offsets never decrease, and a Kafka commit record that a consumer has seen never changes | Held |
| P3 | The first of two duplicates stands, revisions have the totals of log order, and Kafka partitions are in checkpoint order | Held |
| P4 | Each sink ends at the input's end, without a halt | Held |
| P5 | Lag of the Kafka sink before the faults, at an interval of 1 s | At most 1.31 s, over 7 to 27 s. The longest pauses, 52 and 115 s, were outages of the store |
| Reads | Each answer equals the model at its checkpoint, which a sink has published; `min_checkpoint` never goes back | Held |
| Erasure | It follows all earlier input, happens once, is listed in every sink, and later readings start new state | Held |
| Savepoints | A new job from one reaches the same bills through a killed worker (a shorter run on 385ea14e) | Held |
| Named topics | Earlier records stay, and keys have murmur2's partition. Also with compaction, gzip, an open transaction, deleted records, and added or moved streams | Held |
| Formats | Extreme values of each column type decode exactly, and a running job needs no registry | Held |
| Large zstd batches | 900,000 rows in each of three topics, with the job and a partition's leader each killed twice during the publication | Held |

The checker's first version failed one run: an erasure also deletes bills that never existed, as `processErasure` intends. The corrected checker passes the same record.

## Finds

| Find | State |
| --- | --- |
| The rollback of an upgrade that dropped a column gave its Protobuf field a new number, so the original consumers read 0 | Fixed, and repeated |
| One named topic in two sinks, or the input as a named topic, was accepted; rows were committed before a halt | Refused now, and repeated |
| `weir verify` ignored `STREAM.topic`, and reported correct bills as missing | Refused now |
| Two jobs that name one empty topic both start, and one halts at the first rows. No row was lost or repeated | The manual forbids it |
| An Avro field that was a plain `long` can become `timestamp-micros` without a refusal | Refused now |

## Review of changed tests

- `IncrementalVerificationTest` has another workload, and still fails if `VerificationMark` ignores its exclusions.
- `PublicationRequestTest` lost only the checks of the removed opening batch and of `getSharedHandle`, and pins the acknowledgements exactly. It now allows one metadata request, without topics.
- `FetchScheduleTest` keeps its limits, for the worse of two readers. `WindowUpgradeTest` compares all states instead of one.
- `SinksChecker.checkSave` is narrower, as the manual now says: each planned change may exceed a full backlog by its checkpoint. `ProtocolChecker` verifies the engine's `isLast`: no checkpoint of that attempt is saved later. A leader that hands over may still trigger one.

Not tested: a real Schema Registry (the mock accepts every schema), power loss, a ZooKeeper ensemble, and the brief's scale.

## The last runs

At `1e9ba19c`, the main run was repeated with Kafka, PostgreSQL and Iceberg at once: 2,394,084 records, 45 faults and commands, 18 erasures, 28,976 reads and a job from a savepoint, with no wrong row.
Jobs that three earlier releases had saved resumed exactly on that commit, and `weir chaos` passed with three sinks.
At `385ea14e`, all 46 mutations were detected, and 2 of 1,500 new seeds (701270 and 701307) missed only P5, with 12 and 2 KB for staged output.
