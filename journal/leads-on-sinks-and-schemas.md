# Leads on sinks, output schemas and Debezium

| Lead | Outcome |
| --- | --- |
| Iceberg's partitioning is not checked at a commit or its completion | Fixed: `ForeignChangeTest.haltsIfRowsAreRepartitionedDuringTransaction` |
| A view survives a changed key | [Fixed](bug-postgres-view-outlives-columns.md) |
| Foreign keys span streams or batches | [Fixed](bug-postgres-constraint-acts-on-writes.md) |
| Protobuf names in camel case get new numbers; a `long` is written to an `int32` | [Fixed](bug-output-schema-ignores-history.md) |
| A named topic's keys are assumed to use murmur2 | [Fixed](bug-upserts-into-topic-of-other-partitioner.md) for upserts |
| Two spellings of one Debezium key bring a deleted row back | Reproduced; no program can know, see below |
| Deferring a foreign key also moves a deferrable trigger past the check of upserts | Reproduced. Such triggers are set back to immediate: `PostgresLayoutsTest.checksUpsertsAfterDeferrableTrigger` |
| The delete of a real key 0 in Avro halts at the unit of a column that the job does not read | Reproduced. That column now counts as having a value: `DebeziumFormatsTest.needsNoUnitOfUnreadColumnInDeleteOfKeyZero` |
| A repeated insert and delete halts if the key's later row equals Debezium's filler values | Reproduced (`replay-over-null-row-halts-table`). A lower `source.lsn` now marks a repeat, except for a key update: another transaction may update the old row during a shift. A plain insert of a second row before such an update goes undetected |
| A first load deletes a published row of a change stream | By reading, it needs an invalid record for which compaction has removed all of the key's valid ones. The result then equals that of a new load. Unchanged |

## Where no program can know the right result

In each pair, two databases give Weir the same bytes, and need different rows. A connector's settings are in no event.

| One database | Another | Test, expected to fail |
| --- | --- | --- |
| An unchanged large column, with `unavailable.value.placeholder=UNCHANGED`; or an unchanged array, for which Debezium 3.7.1 writes null | An update to that text, or to null | `files/debezium-custom-placeholder` |
| A null in a column with a default, with `replace.null.with.default=true` | A row with the default | `files/debezium-null-becomes-default` |
| Two inserts with a truncation between them, with `skipped.operations=t` | The two inserts | `files/debezium-hidden-truncation` |
| An insert, a change of the key converter, and a delete whose tombstone has expired | That insert, and the insert and delete of another key | `kafka/respelled-key-returns` |

Refusing every update without a `before` image would exclude the first, but also every table with PostgreSQL's default replica identity, nearly all of which are read correctly.
Halting at a second spelling of the keys would stop running jobs, which read both correctly, and still miss a topic in which only deletes had that spelling.
