# An Avro `Charge` with a field that only `Refund` reads became a `Refund`

**Found by** the independent test of the fixes for Avro names and codecs.

**How it showed.** Each record had its own schema, both with an optional `reason`. A charge of 30 with a reason was published as -30. 6e56040 has it too.

**Cause.** The present fields decided. The value's bytes equal those of a refund under [a shared schema](bug-shared-avro-schema-drops-fields.md), so neither rule is right for both.

**Fix.** The job halts if the name and the fields select different records, and names a step for each meaning.

**Cost.** The job needs a changed jar.

**Test.** `AvroSelectionTest`, for [the rule that replaced this one](bug-unread-avro-field-rejects-record.md).
