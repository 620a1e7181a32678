# Record selection, field names and units

**Problem.** 31 bugs, 11 of them regressions, came from one design: the schema id, the Avro name, the present fields and a 15 s timer for absent ids all voted on a record's type.
Seven were open: `"reason":null` made a charge a refund, a reading in an envelope was a heartbeat, `discountCents` read as null, `timestamp-micros` moved a clock to the year 55840,
an id was looked up in the wrong context, an id in a header made valid input invalid, and so did a repeated key of a Protobuf map.

## Rules

- A discriminator, a listed id or an exact Avro name selects the record. Where fields select, input becomes the only record that has a component for each non-null field and as which it is valid; two such records halt the job.
- Names match whatever their case, spaces and underscores, and two names of one field are refused (`FieldNames`).
- An Avro field that is read as a number has one unit, from `avro-units` or else from the listed schemas. Any other unit halts the job.

No decision depends on time or on earlier records. The timer is gone: an invalid id is never looked up, and a listed one is always awaited.

## Options that were rejected

| Option | Why not |
| --- | --- |
| Ignore nulls and take the smallest record | It repairs the charge with `"reason":null`, but a serializer writes the same bytes for a refund without a reason, which would become a charge. Neither reading can be preferred, so the job halts. Making `reason` required, or a discriminator, resolves it |
| Reject any record with an unknown object or array as an envelope | Tried earlier for all jobs: it silently rejected valid records with a field such as `tags`. It is now only the meter job's contract. Other jobs halt, and only if the unknown field contains a field of another record |
| Let an Avro name always select | One schema named `Charge` that serves refunds too would be misread, where the job halted before. One check of the schema replaces the comparison of each value with each record |
| Remove `record-selection` | The meter job defines a heartbeat by its fields, and producers share one schema |
| Look up the ids of `invalid-schema-ids` for a union's branches | That list also holds ids that will never exist, which is what needed the timer. `invalid-avro-records` names the branch |
| Read every timestamp as milliseconds | It would change the unit for jobs that read microseconds |
| Take the unit of the first version that a reader meets | The result would depend on where a restart begins |
| Prefer an exact name among two that match | `id` and `Id` may be two versions of one field, and only one may be current. Fields that the job itself declares in both spellings match exactly, so such input stays readable |

## What remains undecidable

- A number without a logical type that changes its meaning, such as seconds to milliseconds. Without `schema-ids`, a change between no unit and `timestamp-millis` is also accepted.
- An envelope in Protobuf, whose unknown fields have no names.
- A reference of a schema in another context, if the registry's response does not state the subject. `subject=:.CONTEXT:` declares it.

## Cost

The fast JSON scanner hashes an unknown name without allocating, and remembers each field's last spelling, so camel case takes the path of snake case.
A record that no other record could replace runs the same method handles as before. Values with a schema id now take the path of messages, because their headers are read; that cost was not measured.

Thread CPU in ns to decode one reading, in three alternating runs on a loaded machine:

| Input | Before | After |
| --- | --- | --- |
| Protobuf | 24.9, 25.1, 26.3 | 25.3, 25.3, 25.3 |
| JSON | 128, 128, 128 | 131, 131, 131 |
| JSON with two unknown fields | 199, 202, 243 | 203, 211, 210 |

With `List.of()` instead of null for "no unknown structure", JSON took 140 ns.

**Tests.** `RecordSelectionTest`, `AmbiguousRecordTest`, `FramedDecoderTest`, `AvroUnitsTest`, `AvroBindingTest`, `FieldNamesTest`, `NestedMessageTest.readsLastEntryOfRepeatedMapKey`,
`KafkaInputOptionsTest.readsSchemaIdsFromHeadersAndHaltsAtAnotherUnit` and `MeterRulesTest.matchesJsonNamesAndRejectsHeartbeatThatMayBeReading`.
