# A Protobuf refund with default values was billed as a charge

Found by a developer who read the decoders, and shown on real processes.

**How it showed.** A job read a sealed interface with `schema-ids=1,2`, the schemas of `Charge` and `Refund`. A refund of 20 with the reason 0 was published as a charge of 20, with exit code 0.

**Cause.** Only the present fields selected the record, and a Protobuf field with its default value is absent. `confluent-json` did the same if a field was omitted.

**Fix.** `schema-ids=1:Charge,2:Refund` gives each id its record, and the job halts at an id without one. `record-selection=fields`, which the meter job sets, keeps the old rule for such ids.
A message with another index than `message-index` was already invalid.

**Rejected.** Halting only if several ids are listed: a topic of refunds alone has one. Halting only at a value that is valid as two records: an invalid refund would still be billed as a charge.

**Cost.** A job whose one schema serves several records needs the option. `weir verify` refuses a location with names. Each value takes one more map lookup, which was not measured.

**Test.** `KafkaInputOptionsTest.selectsPermittedRecordBySchemaId`.
