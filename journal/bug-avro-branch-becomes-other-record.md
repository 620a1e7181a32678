# An Avro `Refund` with a null optional field became a `Charge`

**Found by** the independent test of the connectors.

**How it showed.** Refunds of 20 and 5 cents were published as +20 and +5, with exit code 0. 6e56040 has it too.

**Cause.** A sealed interface chose its record by the present fields alone, and an Avro null is absent. Likewise, a record component took every branch of a nested union.

**Fix.** The writer's name selects the permitted record, and a nested branch is invalid if another has the component's name. JSON, CSV and Protobuf values have no such name.
The fields still decide for a value that lacks a required field of the named record, unless its union has another permitted record. That is how one schema serves several records: for the meter job, a `Reading` without energy is a heartbeat.

**Cost.** The decoding changes; see the changelog. Each record of a sealed interface takes one more call for each permitted record, which was not measured.

**Test.** `AvroRecordDecoderTest.rejectsOtherBranchOfNestedUnion`, and `AvroSelectionTest`, for [the rule that replaced this one](bug-unread-avro-field-rejects-record.md).
