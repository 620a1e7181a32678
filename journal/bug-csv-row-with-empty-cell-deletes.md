# An invalid CSV record of a table deleted its row

Found by the independent test of Kafka input and tables.

**How it showed.** `7,2 High Street,` deleted the contract of meter 7, although the record had more than its key.

**Cause.** Only the JSON decoders recorded that a record had an unknown field.

**Fix.** A filled cell of an unknown column counts too, so the record is invalid.

**Cost.** None.

**Test.** `FileTableTest.rejectsRecordWithFilledUnknownCell`.
