# A mapper that wrapped an exception in an `Error` halted at the first schema lookup

**Found by** the independent test of the [halt that a mapper catches](bug-caught-avro-halt-skips-record.md).

**How it showed.** A mapper rethrew each `RuntimeException` as an `AssertionError`, and the job halted at its first valid Avro value.

**Cause.** `KafkaMessage.applyMapper` looked for an engine failure after an exception, but not after an `Error`.
The Kafka and file readers likewise [named the failed record](bug-decoder-failure-names-wrong-offset.md) only for an exception.

**Fix.** All three treat an `Error` as they treat an exception.

**Cost.** None was measured.

**Test.** `KafkaInputOptionsTest.waitsForTheSchemaWhateverTheMapperCatches` and `failsAtTheOffsetOfAnErrorFromTheMapper`, and `FileSourceTest.namesTheRecordWhoseMapperThrows`.
