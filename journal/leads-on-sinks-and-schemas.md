# Leads on sinks, output schemas and Debezium

| Lead | Outcome |
| --- | --- |
| Iceberg's partitioning is not checked at a commit or its completion | Fixed: `ForeignChangeTest.haltsIfRowsAreRepartitionedDuringTransaction` |
| A view survives a changed key | [Fixed](bug-postgres-view-outlives-columns.md) |
| Foreign keys span streams or batches | [Fixed](bug-postgres-constraint-acts-on-writes.md) |
| Protobuf names in camel case get new numbers; a `long` is written to an `int32` | [Fixed](bug-output-schema-ignores-history.md) |
| A named topic's keys are assumed to use murmur2 | [Fixed](bug-upserts-into-topic-of-other-partitioner.md) for upserts |
| Two spellings of one Debezium key bring a deleted row back | Open, by reading. Once the tombstone of the second spelling has expired, the topic has no trace of the delete. A running job keeps the row deleted; a new one cannot know |
| A first load deletes a published row of a change stream | By reading, it needs an invalid record for which compaction has removed all of the key's valid ones. The result then equals that of a new load. Unchanged |

## Where no program can know the right result

In each pair, two databases give Weir the same bytes, and need different rows. A connector's settings are in no event.

| One database | Another | Test, expected to fail |
| --- | --- | --- |
| An unchanged large column, with `unavailable.value.placeholder=UNCHANGED`; or an unchanged array, for which Debezium 3.7.1 writes null | An update to that text, or to null | `files/debezium-custom-placeholder` |
| A null in a column with a default, with `replace.null.with.default=true` | A row with the default | `files/debezium-null-becomes-default` |
| Two inserts with a truncation between them, with `skipped.operations=t` | The two inserts | `files/debezium-hidden-truncation` |

Refusing every update without a `before` image would exclude the first, but also every table with PostgreSQL's default replica identity, nearly all of which are read correctly.
