# An exception of a mapper named another record's offset

**Found by** the second independent test of Kafka input.

**How it showed.** For a failure at offset 700, the halt named 699 in a file and up to 64 less in Kafka.

**Cause.** A reader decodes a record before the engine learns its offset.

**Fix.** Both readers name the record with `RecordConsumer.setFailedOffset` before they rethrow. The Kafka reader [passes on the earlier records first](bug-mapper-null-depends-on-position.md).

**Cost.** None.

**Test.** `FileSourceTest.namesTheRecordWhoseMapperThrows` and `KafkaInputOptionsTest.failsAtTheOffsetOfANullFromTheMapper`.
