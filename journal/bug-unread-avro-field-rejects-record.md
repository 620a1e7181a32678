# An Avro `Charge` with some of the fields of `Refund` is invalid

**Found by** the independent test of the [halt at ambiguous Avro values](bug-unread-avro-field-selects-other-record.md).

**How it showed.** A valid charge was published as invalid.

**Cause.** Its present fields selected `Refund`, which lacked a required one. Three earlier fixes had each let the fields or the union overrule the name in one more case.
Two further results were wrong: a `Refund` with a null required field became a `Charge`, and a heartbeat that was written as a `Reading` of a union was invalid.

**Fix.** [One rule](../docs/kafka-input.md#sealed-interfaces), also in a union: the name selects the record, and the job halts if the fields suggest another. The option `record-selection` then says which decides.
This charge causes no halt, because its schema cannot hold a `Refund`. Falling back to the named record whenever the other is invalid was rejected, since it would bill an invalid refund of a shared schema.

Protobuf and JSON values have no name, and their schemas are not read. For them, [the location names each id's record](bug-protobuf-default-selects-other-record.md).

**Cost.** Two more kinds of input halt until the option is set: a shared schema with the larger record's name, and a union's branch with a conflict. Speed was not measured.

**Test.** `AvroSelectionTest` has a table of the inputs, with the result of each rule.
