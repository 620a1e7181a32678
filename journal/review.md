# Review of the runtime, connectors and stores

## Problem

The runtime had passed the simulator and the fault suite, and had not been read by anyone but its author. Both test only faults
within the stated assumptions, with one version of one job. The review followed one record and one checkpoint through the code, and
read the Kafka, ZooKeeper, S3 and PostgreSQL clients for limits, retries, errors and partial replies.

## Faults found

Each test in `JobLifecycleTest` failed before its fix.

| Fault | Effect | Fix |
| --- | --- | --- |
| ZooKeeper is restored from a backup, and all coordinators restart | The next epoch starts at the backup's next number plus 2. If the output's last commit has that number, the new checkpoint counts as published and is skipped: **rows are lost or repeated, with no halt**. In other cases the job halted only after it had saved, so that a later collection could delete the one checkpoint that fits the output | The first attempt of each term compares the output with the record before it triggers |
| A job with unpublished output resumes with reordered columns | Only stream names were compared. Binary COPY is positional, so PostgreSQL would get **values in the wrong columns** | The manifest lists each stream's columns, and a change is refused until the output is published |
| A rescale or the end of a stop overtakes the preparation for a new partition | The rescale was lost and reported success; the stopped job could start again | Only a submission changes the configuration and goal. The rescale is tested, the stop is not |
| A stop is repeated, as after a failover, while the first is being published | It failed with "The job is stopped" | It returns the same savepoint |
| A first submission waits for a worker | It could not be cancelled ("There is no job") or replaced ("already running") | Cancel withdraws it |
| An S3 list page is truncated and has no token, or omits `IsTruncated` | A partial list counted as complete, or a `NullPointerException` | The page is an error that is retried; `S3ObjectStoreTest` |

Fixed without a test: a savepoint that was requested before a job's first attempt waited for a whole interval, and an `OutOfMemoryError`
or `StackOverflowError` in a sink step was never reported, so that the publication waited forever.

### Options for the restored ensemble

| Option | Outcome |
| --- | --- |
| Compare the commit record's offsets when the sink already has the checkpoint | Not built. It halts only after objects of the lost epoch were overwritten |
| An object for each epoch in the snapshot store | Not built. It costs a write in each recovery, and misses writes that were lost within an epoch |
| Run a full preparation under each new leader | Not built. It also needs the input, and a stale Kafka leader could make the output seem behind |
| Read the last commit once in each term, and halt if it is ahead | Chosen. A recovery from a lost worker does not wait for it |

If the output is not ahead, the lost checkpoints were never visible, and continuing is correct. Object names may then repeat, and a
worker's disk may hold the earlier content; the checksums in the root reject it. A directory or PostgreSQL output that a lost epoch has
opened refuses the lower epoch, so the job waits and says so, until cancel and resume have raised the epoch far enough.

## Checked and found correct

- The Kafka sink takes one 16-bit producer epoch for each checkpoint, so they run out after 3.8 days at 10 s. No test had reached that.
  The broker then assigns a new producer id, and the sink uses it; `KafkaSinkTest` now exhausts the epochs on a real broker (27 s).
  This is the one point that was compared with the broker's source. The rest was read against the protocols' documented behavior and the existing tests.
- The leader record's 32-bit version lasts 34 years.
- Queues and maps are bounded, except these, which grow only with operator actions or restarts: one class loader for each jar in each worker,
  `jars/` and `definitions/` in the store, one record for each job name, and one small entry for each worker process in a leader's term.
- Nearly all reports of repeated code are option declarations and constructors. Three copies of the CRC32C call were removed.
  `DurableFiles` exists in both the runtime and the connectors, which share only the public API.

## The simulator's two overload exemptions

The lag check and the progress deadline had been relaxed for every seed with a small memory budget, which is 40% of them. Both were
restored in a copy that always draws a small budget and no faults.

| Seeds | Lag failures | Deadline failures |
| --- | --- | --- |
| 3,000, of which about 15% have a heavy load | 21, all heavy and without a disk cache | 2, both heavy, with budgets below 12 KiB |
| 11,199 with a light load | 1 | 0 |

The light failure made 217 remote reads in its 320 ms. With an exemption for measured remote reads alone, 2 of 4,000 seeds still failed;
both were heavy, had one chunk for every few rows, and waited for the sink. None of these three traces showed an idle engine. So the checks were wrong, and
not the engine, but the exemptions were too wide. They now apply to a small budget with a heavy load (2% of the seeds), and the lag
check's also to a period in which remote reads took half of the time.

## The copy between input, record reuse and edits in place

Reading the path of a record found one wrong result. All value states of a task shared one `EncodedValue`, so after a second
`editInPlace` the first view changed the second state's bytes. Each state now has its own. The meter job has one value state and was not affected.

One-line mutations then showed what the tests did not notice:

| Mutation | Why it passed | Now noticed by |
| --- | --- | --- |
| A closed store keeps native memory | The count left out closed stores, so it was always zero at the end. With a true count, no test leaks | `SnapshotCopyTest` |
| A record that waits for state is reused | No simulated codec reused records | `PaymentHolder` in the simulator |
| A summation ignores the time in a group's first slot | Three times never collided | `SummationTest` |
| The meter's in-place path ignores the period, requests no callback, or counts export as peak | The module's tests had one month and only import | `MeterFunctionTest`, which compares both paths |

No test is known to notice prefetched addresses that stay in use after a map access has freed their page: the freed row is marked dead, so the
lookup is repeated unless the memory was unmapped or overwritten. `StoreSimulation` runs operations between the first three steps of a copy;
80 further seeds with the first 40 steps passed too.

The later scan for old runs costs space: `StoreCostTest`'s snapshot may now hold three runs instead of two, and its bound rose from 5,000 to 7,000 entries.
Its bound on uploaded bytes is unchanged.

## The changes after a82cd0e

A review that was independent of their implementation covered their production code. Each test below failed before its fix.

| Fault | Effect | Fix and test |
| --- | --- | --- |
| `confluent-protobuf` skipped the message indexes, and `invalid-schema-ids` applied only to Avro | **A message of another type was decoded as the job's** | A value is invalid unless its indexes equal `message-index`, and the ids apply to all framed formats; `KafkaInputOptionsTest` |
| A JSON line of a table with its key and only unknown fields counted as a deletion | **A file with other field names gave an empty table, with no error** | It is invalid; `FileTableTest` |
| A table passed a compacted offset by the worker's wall clock alone | A machine whose clock stood still while it was off **could miss a delete** | See below; `KafkaInputOptionsTest` |
| The rows of a removed or renamed keyed table stayed in state | Each reload added a copy of the table | The state is dropped; `TableLifecycleTest` |
| A worker kept a jar's class loader after its cached file was deleted (found by a fault run) | The job halted at its next attempt | A reused loader that fails is replaced once; `JarJobLoaderTest` |

A type that has a schema of its own has the index 0 too, and its id looks like that of a new version. Only `invalid-schema-ids` rejects it. A check by the
message's name would need the registry, a parser of `.proto` files and a name in the job's schema, and was not built.

### Removed tombstones

Only a second load that compares the keys can find a lost delete without a clock (kafka-input-options.md), and a halt at every gap after a restore would
let a worker's loss during the first load halt the job. Neither was built. Instead, the window ends when any of three clocks says so: the wall clock, the monotonic
clock, and at a restore the timestamp of an unread record. A delete can still be missed if a broker's clock jumps forward by half of the retention, if the
producers' clocks are as wrong as the worker's, or if leadership moves during a load from a replica that has not compacted for that long to one that has.

### Suspicions that were wrong

- **The growing hedge delay without a layout.** Three clients of 60 workers each ran `StoreLoadBenchmark` at the same time against eight MinIO processes in sets of 3+1,
  with their drives in memory and no limit on the links. Six servers were frozen in turn for 14 s. The table has the worst lag of each freeze, in seconds.

  | Client | 1 | 2 | 3 | 4 | 5 | 6 |
  | --- | --- | --- | --- | --- | --- | --- |
  | `a82cd0e` | 2.1 | 2.0 | 1.8 | 13.3 | 1.8 | 1.7 |
  | Growing delay | 3.3 | 1.9 | 1.7 | 2.0 | 1.7 | 2.0 |
  | The same code with a constant delay | 2.7 | 1.8 | 1.9 | 2.1 | 1.7 | 1.9 |

  Two earlier runs overlapped by mistake on an overloaded machine. Their four freezes gave 3.6, 3.7, 3.3 and 4.2 s, against 3.2, 4.8, 4.3 and 5.9 s with the growing delay and
  3.6, 2.4, 4.2 and 6.0 s with the constant one. So the delay is not the cause of a loss, and it stays. A smaller loss under overload is not excluded.
- **LZ4 sequences.** The `lz4` program decoded the batches of 400 random schemas to the uncompressed records. All 2,563 blocks end with at least 5 literals and at least
  12 bytes after the start of their last match, and liblz4 decodes each into a buffer of exactly its size.
- **Start times of timers.** A timer that is registered again goes into a newer run, whose start time is its own. A compaction filters each input by its own start time,
  and an older run's is never below a newer one's, so no deletion expires before its timer.
- **The meter's unchanged row** needs each record's watermark to be at least the job watermark. Added partitions, replaced inputs and upgrades all start at or above it.

Reading found nothing in bit packing, staged Kafka rows, the batched restore and its rehearsal, publication during a restore, the handovers, the 404 rule and start offsets.
