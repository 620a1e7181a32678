# Two Avro ids that selected one record were reported as different

Found by the independent test of the fixes to formats. [The selection by schema id](bug-avro-record-of-other-name-becomes-charge.md) caused it, and no release has it.

**How it showed.** With `schema-ids=1,2:Refund` and three versions of the Avro record `Refund`, the job halted at id 3.

**Cause.** The comparison took the missing `:RECORD` of id 1 for another record.

**Fix.** An id without `:RECORD` counts as its Avro name wherever that name decides.

**Cost.** None is known.

**Test.** `FramingTest.selectsRecordOfUnlistedSchema`.
