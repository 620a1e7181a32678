# One Avro schema with the smaller record's name turned each `Refund` into a `Charge`

**Found by** the independent test of the connector fixes.

**How it showed.** With one schema `Charge` and an optional `refund_of`, a refund of 20 was published as +20. No release had it.

**Cause.** The [selection by name](bug-avro-branch-becomes-other-record.md) ignored present fields that only another record has.

**Fix.** Outside a union of permitted records, the job halts at such a value. Letting the fields decide [failed for separate schemas](bug-unread-avro-field-selects-other-record.md).

**Cost.** A job of 6e56040 with such a schema must rename its class; the changelog has the step.

**Test.** `AvroSelectionTest`, for [the rule that replaced this one](bug-unread-avro-field-rejects-record.md).
