# An Avro refund with another name than its class was billed as a charge

Found by the independent test of the fixes to formats. 6e56040 has it too.

**How it showed.** A job with `Charge` and `Refund` read the Avro records `ChargeEvent` and `RefundEvent`. A refund of 20 with a null reason was published as a charge, even with `record-selection=name`.

**Cause.** Under every rule, the fields decided for a name of no permitted record. `ID:RECORD` was refused for Avro.

**Fix.** Avro has [the rule of Protobuf and JSON](bug-protobuf-default-selects-other-record.md): `ID:RECORD` decides, and without it the job halts, unless the Avro name is a permitted record's or `record-selection=fields` is set.
An unlisted version first took the record of the listed ids with its full name, which [was wrong](bug-unlisted-avro-id-inherits-record.md).

**Cost.** A job whose one Avro record of another name serves several types needs the option. With `ID:RECORD`, an unlisted version or a branch waits until the registry has all listed ids.

**Test.** `KafkaInputOptionsTest.selectsPermittedRecordOfAvroValueBySchemaId`.
