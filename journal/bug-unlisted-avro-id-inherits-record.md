# An unlisted Avro id took the record of a listed one

Found by the independent test of the fixes to formats. [The selection by schema id](bug-avro-record-of-other-name-becomes-charge.md) caused it, and no release has it.

**How it showed.** Charges and refunds had one Avro name. With `schema-ids=1:Charge`, a refund with id 2 was published as a charge.

**Cause.** An unlisted id, and a union's branch, inherited the `:RECORD` of any listed id with its full name.

**Fix.** An unlisted id inherits nothing, and a branch only from an equal schema. Their name, or their fields under `record-selection=fields`, decide only if no listed version overrides that rule. Otherwise the job halts and says what to list.

**Cost.** Each new version needs its own `ID:RECORD`, unless its Avro name selects that record.

**Test.** `FramingTest.selectsRecordOfUnlistedSchema` and `KafkaInputOptionsTest.selectsPermittedRecordOfAvroValueBySchemaId`.
