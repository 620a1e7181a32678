# One Avro schema with the smaller record's name turned each `Refund` into a `Charge`

**Found by** the independent test of the connector fixes.

**How it showed.** With one schema `Charge` and an optional `refund_of`, a refund of 20 was published as +20. No release had it.

**Cause.** The [selection by name](bug-avro-branch-becomes-other-record.md) ignored present fields that only another record has.

**Fix.** Outside a union of permitted records, such a field lets the fields decide, as in 6e56040.

**Cost.** None was measured.

**Test.** `AvroRecordDecoderTest.selectsPermittedRecordByFieldsOfSharedSchema`.
