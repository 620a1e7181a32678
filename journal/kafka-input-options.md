# Kafka input: keys, tables, start positions, registry formats and consumer groups

A trial with a rating job showed that the source read only values, from the first offset, of topics that were never compacted, and rejected
every value of a Confluent serializer.

## Keys and headers

The usual record is located in a loop that never looks at a key's bytes (`throughput.md`), and that loop had to stay as it is.

| Option | Result |
| --- | --- |
| Store each record's key range beside its value range | More stores for each record in every job. Not built. |
| Bind keys and headers to field names (`withKeyField`) | Cannot express binary keys, repeated headers or tombstones. Not built. |
| A mapper over a lazy `Message` | Chosen. For such a job the located range is the key, the value and the headers together, and the decoder splits it. Other jobs pay one branch for each group of 64 records. |

`KafkaReaderBenchmark` without a mapper (20 million binary records, 8 partitions, the fourth pass, old and new alternately on a loaded machine) took 51.0, 54.5 and 53.5 ns of CPU
for a record before, and 48.5, 54.5 and 51.0 ns after.

The consumer reader encodes its parsed records back into that layout, so one class decodes for both readers. It copies each record once more, in the reader that is slow anyway.

## Compacted topics

A missing offset is harmless if a later record replaced it. It is a lost delete if it was a tombstone whose key the table has read. The log cannot tell the two apart.

| Option | Result |
| --- | --- |
| Halt at every gap after a resume | Any compaction during a short stop, or during the first load, would halt the job. |
| Read the delete horizon of the batches | It exists only in the batches that remain. |
| Load again and sweep the keys that were not seen | Right without a clock, but needs generations in the table's state, and a second load in the middle of a stream. Not built. |
| Bound the time | Chosen. It is the only guarantee that Kafka itself gives. |

A tombstone is removed at least `delete.retention.ms` after the compaction that removes its key's earlier records. So each position carries a time at which either nothing
had been read, or the log ended at or before the position. Gaps are accepted for half of the retention after it. This is the one place where a wall clock
decides whether a result can be trusted: a clock that is wrong by hours can hide a lost delete, and so can a retention that is lowered and raised again between two observations.

The first idea was to take that time from the fetch responses. The stock consumer reports the lag of responses that it may have buffered for hours, so a separate
request observes the log's end instead, with the time taken before the request.

The obvious end of a bounded table is that of a stream, the last stable offset at the start. That is wrong: an update above that offset lets compaction remove the row below it, and the
table then lacks the key. So a table ends where it first catches up.

## Start

The first manifest is stored, and recorded in the metadata store, before any task opens, so resolving the start in `discoverPartitions` makes it durable with no new step.
For a time, the end offsets are requested first. In the other order, a record that arrives between the two requests would be skipped.

The verifier cannot resolve `latest` again, and the first commit record already lies past the start. So every commit record carries `start_offsets`, which survives retention of the output.

## Schema Registry

Removing the prefix wherever a value starts with a zero byte would be unambiguous, because neither Protobuf nor JSON can start so. It would also change the rows of a saved job
in the middle of its input, so the framing is a format that is saved as a parameter.

"Schema not found" looks like a property of the record, but a registry that is being restored gives that answer too, and a replay would then differ. The reader
waits, and the operator can declare an id invalid.

Confluent's client is not on Maven Central, and the two requests that are needed take the JDK's HTTP client. The tests use a mock of those requests; no real registry was tried.
Apache Avro parses schemas and decodes the primitives. Its datum readers were not used: they need a reader schema with defaults, which an `InputFormat` does not have,
and they follow the lengths, counts and recursion that a corrupt record declares.

## Consumer groups

The worker that commits a publication passes the commit record's offsets on, so they cannot be ahead of the output. The admin API writes them without joining the group,
so the group of another, running application cannot be overwritten. A failure is a warning and no outage, because the coordinator takes a worker's outage as a sign that it may be cut off.
