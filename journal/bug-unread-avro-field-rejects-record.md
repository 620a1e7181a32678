# An Avro `Charge` with some of the fields of `Refund` is invalid

**Found by** the independent test of the [halt at ambiguous Avro values](bug-unread-avro-field-selects-other-record.md).

**How it showed.** A valid charge was published as invalid.

**Cause.** Its present fields select `Refund`, which lacks a required one.

**Open.** No fix was tried. The named record should be decoded when the other is invalid.

**Test.** `kafka/unread-avro-field-rejects-record` in `system-tests/known-issues`.
