# A null or scalar Avro value became a record of nulls

**Found by** reading the Avro decoder.

**How it showed.** A job's record had only nullable components. The null of `["null", Note]`, and a value of the schema `"string"`, each reached the job as a valid record of nulls.

**Cause.** Data that is no record was skipped unless the format had exactly one field. The decoder relied on a required field to reject the value.

**Fix.** Such data is invalid for a format of several fields. A null in a top-level union with a record is invalid for any format, because it replaces the record and is no field's value.

**Cost.** A job that took such a record of nulls for a signal now gets an invalid record, and halts unless it consumes those. For other jobs, the invalid record's detail names the Avro type instead of a missing field.

**Tests.** `AvroSelectionTest.rejectsNonRecordDataAlthoughAllFieldsAreNullable`. `fillsOnlyFieldWithNullableScalar` checks that a nullable scalar still fills a format of one field.
