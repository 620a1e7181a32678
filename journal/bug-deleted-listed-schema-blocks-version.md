# A deleted schema in schema-ids blocked an unlisted Avro version

Found by the independent test of the fixes to formats. [The selection by schema id](bug-avro-record-of-other-name-becomes-charge.md) caused it, and no release has it.

**How it showed.** With `schema-ids=1:Charge,2:Refund` and id 1 deleted, a partition waited at a new version of `Refund`, even with `invalid-schema-ids=1`, as the status advised.

**Cause.** The search for a record's listed versions awaited every listed id.

**Fix.** It skips an id of `invalid-schema-ids` that the registry lacks. So does the check of the job's type.

**Cost.** The partition waits for the 15 s after which such an id counts as absent.

**Test.** `FramingTest.selectsRecordOfUnlistedSchema`.
