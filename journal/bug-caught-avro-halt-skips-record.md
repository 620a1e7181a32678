# A mapper could suppress a halt of its decoder

**Found by** the independent test of the [halt at ambiguous Avro values](bug-unread-avro-field-selects-other-record.md).

**How it showed.** A mapper caught `RuntimeException`, and an ambiguous value was published as invalid.

**Cause.** `KafkaMessage` did not count `JobHaltedException` as an engine failure.

**Fix.** It does now.

**Cost.** None was measured.

**Test.** `KafkaInputOptionsTest.haltsInTheDecoderWhateverTheMapperCatches`.
