# Two permitted records with one simple name were selected by their fields

Found by the independent test of the fixes to formats. 6e56040 has it too.

**How it showed.** A job had `Charges.Created` and `Refunds.Created`. An Avro `refunds.Created` with a null reason was published as a charge.

**Cause.** A name of two records selected neither, so the fields decided.

**Fix.** [The rule for other names](bug-avro-record-of-other-name-becomes-charge.md) covers it: the job halts, and advises `ID:RECORD` with each class's full name.

**Cost.** Such a job needs that option.

**Test.** `KafkaInputOptionsTest.haltsAtAvroNameOfTwoPermittedRecords`, which was written after the fix.
