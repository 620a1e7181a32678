# Topics, partitioners and formats of Kafka output

A job could not replace a Kafka Streams application: it wrote only JSON, to `PREFIX.<stream>`, with its own hash, and refused a topic that had records.

## Where a schema id lives

| Option | Result |
| --- | --- |
| Each writer asks the registry | Not built. An outage stops publication, and a repair could get another id |
| In the transaction's handle | Not built. A repair from the snapshot store has no such handle, and rows that were staged before an upgrade would get the new id |
| In the manifest, and from there in each chunk | Chosen. Both writers and all repairs make records from a chunk alone. JSON chunks with text keys are unchanged |

The manifest stores one opaque text for each stream (`Sink.bindStreams`). It also holds the options, so a change is refused by one comparison, and the check of a lost job's output uses the topic of the checkpoint, not that of whichever definition it finds.
Job parameters were the first idea, but an upgrade may change those.

## A topic with earlier records

A recovery of the first checkpoint read each partition from offset 0. In an old topic that is slow, and its expired prefix could have held the job's rows, so the job halted with an unknown outcome.
The binding therefore saves the partitions' ends at submission.

Two jobs in one topic were considered, with a header that names the output. Each waits for the other's open transaction, so they would block each other. A topic that ends with Weir's rows is refused instead.
Two outputs that are submitted before either has written are not detected.

## What a registry does not check

- It accepts a renamed Protobuf field. With numbers by column index, an inserted column would be read as its neighbor. Numbers come from the subject's latest version (`format=serialized`), and removed ones are reserved.
- Avro's resolution ignores logical types, so `timestamp-micros` after `timestamp-millis` is compatible and wrong by a factor of 1,000. A field keeps its unit, or the schema is refused.

Writing with an existing schema, with its `int`, enum and nested fields, would serve more consumers. It is not built, nor are keys in Avro.

## Cost

`weir run meter --parallelism 4` on CSV files of 100,000 meters with `--step 15m`, to one broker with LZ4. These are CPU-seconds of the whole process, in three alternating runs on a loaded machine.

| Options | 1 M usage rows | 4 M usage rows | Topic at 4 M |
| --- | --- | --- | --- |
| None | 19.4, 20.3, 21.4 | 24.7, 26.5, 27.0 | 154 MB |
| `partitioner=murmur2` | 20.8, 21.1, 21.3 | 27.3, 28.2, 29.7 | 154 MB |
| `format=confluent-avro` | 18.8, 20.7, 21.5 | 24.9, 30.3, 30.4 | 105 MB |
| `format=confluent-protobuf` | 19.3, 22.3, 24.3 | 23.8, 25.9, 30.4 | 102 MB |

The start dominates, and the formats' ranges overlap. Only JSON has the direct LZ4 path. With `murmur2`, every task writes to every partition; its cost on a cluster was not measured.

## Checks

The tests use a mock registry, whose API follows Confluent's reference; no real registry was available. Confluent's Python deserializers read records of both formats from these runs, and `protoc` compiled the derived file.
