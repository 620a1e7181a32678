# The advised component changes which record a JSON value becomes

**Found by** the independent test of the [halt at ambiguous Avro values](bug-unread-avro-field-selects-other-record.md).

**How it showed.** After the advised change, a file's charge of 40 was published as -40.

**Cause.** JSON selects the smallest record with all present fields, and the added components change the sizes.

**Fix.** The halt names the record's topic, partition and offset, and advises the option `record-selection` or `key-record-selection`. They apply to one input, and change no class.

**Cost.** See [the new rule](bug-unread-avro-field-rejects-record.md).

**Test.** `KafkaInputOptionsTest.haltsAtAmbiguousAvroRecordUnlessAnOptionDecides`.
