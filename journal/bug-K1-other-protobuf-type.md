# `confluent-protobuf` billed a message of another type

**Found by** the developers, and shown on real processes by the independent test of Kafka input.

**How it showed.** A voltage message with a schema of its own was billed as 115,000 mWh.

**Cause.** Only the message indexes were checked, and any schema id counted as a version of the job's type.

**Fix.** Protobuf is decoded only for the ids in the new options `schema-ids` and `key-schema-ids`. An id in neither those nor `invalid-schema-ids` halts the job at its record, because neither
decoding nor rejecting it is known to be right. Trusting the first id was rejected, since it may be the other type. The reproduction was run with `schema-ids=1` added to its location.

JSON and Avro name their fields, so by default they still accept any id whose data has the job's fields, as plain JSON does. The options apply to them when set. Another type with the same field names is therefore still decoded by default.

**Cost.** A job with `confluent-protobuf` needs the option, and halts at each new schema version until it is listed.

**Test.** `KafkaInputOptionsTest.haltsAtSchemaIdThatIsNotKnownToBeTheJobsType`.
