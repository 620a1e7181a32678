# A mapper that caught `Exception` rejected valid Avro records

**Found by** the independent test of Kafka input.

**How it showed.** Up to all 100,000 valid records became dead-letter rows while their schema was being looked up.

**Cause.** The wait for a schema was an exception that had to pass through the job's mapper.

**Fix.** `KafkaMessage` records the first failure that is no property of the record: a pending schema, an unknown schema id, a configuration error or an error of the JVM. After the mapper's call it throws that failure, whatever the mapper has returned or thrown. This covers `getValue` and `decodeKey`.

**Cost.** Two type checks for each mapped message.

**Test.** `KafkaInputOptionsTest.waitsForTheSchemaWhateverTheMapperCatches`.
