# `confluent-protobuf` billed a message of another type

**Found by** the developers, and shown on real processes by the independent test of Kafka input.

**How it showed.** A voltage message with a schema of its own was billed as 115,000 mWh.

**Cause.** Only the message indexes were checked, and any schema id counted as a version of the job's type.

**Fix.** Protobuf is decoded only for the ids in the new options `schema-ids` and `key-schema-ids`. An id in neither those nor `invalid-schema-ids` halts the job at its record, because neither
decoding nor rejecting it is known to be right. Trusting the first id was rejected, since it may be the other type. The reproduction was run with `schema-ids=1` added to its location.

JSON follows the same rule. An Avro schema names its record, so it is also known by the name of the job's record class, or by the full name of a listed id.
Accepting every id whose data has the job's field names was tried first, and billed a forecast as a reading.

**Cost.** A job with `confluent-protobuf` or `confluent-json` needs the option, and halts at each new schema version until it is listed. An Avro job needs one id if the two names differ.

**Test.** `KafkaInputOptionsTest.haltsAtSchemaIdThatIsNotKnownToBeTheJobsType` and `haltsAtAvroRecordWithAnotherName`.
