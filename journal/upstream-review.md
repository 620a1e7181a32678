# The connectors and stores, read against upstream

Sources: the source jars of Kafka 4.4.0 (`kafka-clients`, `kafka_2.13`, `kafka-storage`), ZooKeeper 3.9.7, pgjdbc 42.7.15 and the AWS SDK's
`sdk-core` 2.59.7. The `s3` source jar was not available, so S3's rules come from its API reference, the API model and response handlers of
botocore 1.29.27, and the real client's behavior against a mock server. PostgreSQL's come from its 15.20 manual and from SQL on a real server. Weir does not use Curator.

## Mismatches

| Upstream | Rule | What Weir did | Test |
| --- | --- | --- | --- |
| `ProducerAppendInfo.appendDataBatch`, `appendEndTxnMarker` | An open transaction belongs to a producer id, not to an epoch. The next marker ends it | If the transaction log lost its tail, the next session did not abort the open rows, and its commit exposed them too: **8,163 rows instead of 5,442, with no error** | `KafkaSinkPowerLossTest` |
| `UnifiedLog.maybeStartTransactionVerification`, `TransactionMarkerRequestCompletionHandler` | A partition refuses a lower epoch, and the coordinator then stops sending that marker | After lost epochs, each session was fenced | The same |
| `UnifiedLog.append` | Each log reaches the disk by itself | A lost commit record with surviving rows **published the checkpoint twice**. A lost commit marker that an abort marker replaced **lost rows unnoticed**, because the offsets were equal | The same |
| The same: the size is checked again if `messageSizeMaybeChanged` | A topic's `compression.type` changes a batch's size | It retried a refused batch forever. It now splits by the uncompressed size, and halts on one row | `KafkaSinkTest` |
| `KafkaApis.handleFetchRequest` | A fetch over a quota gets an empty response and a throttle time | It reported an outage, and counted the throttle time against its timeouts | `KafkaSourceTest` |
| S3 `CopyObject` | An error may arrive inside HTTP 200 | `InternalError` there was final | `S3ObjectStoreTest`, mock server |
| `RetryableStage` | The SDK corrects its clock, and relies on a retry, which Weir turns off | `RequestTimeTooSkewed` was final | The same |
| HTTP | A proxy may send a body without `Content-Length` | `NullPointerException`, and a halt | The same |
| `PGStream.setNetworkTimeout`, `QueryExecutorImpl.writeToCopy` | `socketTimeout` covers only reads | A `COPY` to a silent server blocked without limit | `PostgresSinkTest` |
| PostgreSQL | A crash empties an unlogged table | It accepted one, and kept the commit records | The same |
| PostgreSQL | `idle_session_timeout` (14) and `transaction_timeout` (17) end sessions | It reset only `statement_timeout` | The same; 15 has only the first |
| S3 `CopyObject`, `ListObjectsV2` | HTTP 200 may have an empty or invalid body, which the SDK parses as an empty result | It counted as a finished copy, or as the last page | `S3ObjectStoreTest`, mock server |
| PostgreSQL `ON CONFLICT` | A deferrable key cannot be the arbiter (SQLSTATE 55000) | It retried forever. It now refuses the table | `PostgresSinkTest` |
| PostgreSQL | A row must fit a page, which `CREATE TABLE` does not check | With 339 text columns, a saved checkpoint could never be published. It now refuses the stream | The same |
| PostgreSQL | Concurrent `CREATE` statements fail with 23505 or a duplicate object | A new job halted | The same |

A versioned bucket keeps deleted objects; only its owner can change that, so docs/stores.md says so.

The power-loss tests kill a real broker and truncate chosen logs. The tests of the first five rows failed with their fixes removed. The
S3 replies cannot be had from MinIO on request, so a mock sends them.

**Left:** if the transaction log ends inside a transaction and the partitions have seen later epochs, the coordinator's abort marker is
refused and the transactional id stays in `PrepareAbort`. That is from reading the source, not from a test. The job waits; only a new id would help.
`log.flush.interval.messages=1` on the brokers prevents it. It was [fixed later](kafka-power-loss.md).

## Compared and found equal

| Weir | Upstream |
| --- | --- |
| `DirectFetcher.checkResult`: retried and fatal codes, diverging epochs, deleted offsets, no redirect without a rack | `FetchCollector.handleInitializeErrors`, `Partition.readRecords`, `ReplicaManager.findPreferredReadReplica` |
| `TopicInspector`, `RowLossDetector`: an epoch's end after retention; a new leader refuses `LATEST` until its high watermark has caught up | `LeaderEpochFileCache.endOffsetFor`, `Partition.fetchOffsetForTimestamp` |
| `PartitionPipeline`: sequences, the first batch alone. Where the stock producer recovers from a sequence error, Weir repeats the transaction | `Sender.completeBatch`, `TransactionManager.canRetry`, `ProducerAppendInfo.checkSequence` |
| `TransactionCoordinatorClient`: repeated `EndTxn` and `InitProducerId`, exhausted epochs | `TransactionCoordinator.prepareInitProducerIdTransit`, `endTransactionWithTV1` |
| `ZooKeeperSession`, `ZooKeeperRequester`: the code of a failed `multi`, the codes of a lost connection | `ClientCnxn.processEvent`, `conLossPacket` |
| `ZooKeeperMetadataStore`: a `check` is a quorum transaction and `sync` is not; 1,000,000 bytes fit a packet | `PrepRequestProcessor`, `CommitProcessor.needCommit`, `Leader.processSync`, `ZKClientConfig` |
| `Database`: SQLSTATE 08004 means a missing password or refused encryption, so it is permanent | `ConnectionFactoryImpl` |

## Caveats that covered a default

| Caveat | Change |
| --- | --- |
| "Brokers confirm before they sync" | Topics that Weir creates get `flush.messages=1` with one or two replicas, and `min.insync.replicas=2` with more |
| Continuing after a loss of ZooKeeper: "a later checkpoint leaves out the rows in between" | The collector keeps the state of the published and the unpublished checkpoints. Mutation `collect-published-state` |
| "Restrict the directory" | Snapshots, job flags and cached state were readable by every local user. The directories that Weir creates have mode 0700 |

Syncing has a price. `KafkaSinkBenchmark OUTPUT direct 3000000 262144 4`, one broker on a shared ext4 disk, load average up to 60, three alternating
runs, without each run's first checkpoint: 3 million rows took 0.8-1.0, 0.3-0.4 and 0.9-1.2 s without it, and 1.1-1.7, 1.2-2.3 and 1.3-1.7 s with it.
Small commits did not differ measurably. Topics with three replicas do not sync, and topics that exist beforehand are left as they are.

These stay, because only the server's or the consumer's own settings decide them: `read_committed`, MinIO's unsynced rename, ZooKeeper's
`db.autocreate`, asynchronous PostgreSQL replicas, and three Kafka replicas that lose power together. Weir halts or waits when it
notices such a loss. The other options that lower safety are off by default.

## Two changes that nobody else had checked

**`20bd83f`, the row counts at a Kafka commit,** is right, and only adds a condition. Its test omitted a chunk; it now also passes with a broker
that has really lost the rows. Nothing checked that the coordinator sends the right counts, so the simulated sink does. It compares offsets,
so a repeated marker of the previous transaction could hide the loss of one row. The counts now travel once, in `beginTransaction`.

**`d39f718`, the harness's fault timing,** fixes the harness and does not relax its test: the assertion is the same, on 20 seeds that include the old one.
Over 300 seeds, the old timing hid a function's field state in 51 and the new one in none, with as many recoveries (859 and 874) and no wrong row.
The harness no longer injects a fault before the fourth checkpoint. The simulator's own seeds still do.
