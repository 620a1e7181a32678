# A halt at a bad window key named no record

**Found by** the independent test of the core.

**How it showed.** A null key, or one above 4,096 bytes, in `windowByKey` halted the job "outside any input record".

**Cause.** Both were checked only when the combiner emitted its groups, which belong to no single record.

**Fix.** A null key is checked at its record. **The length stays open:** it is known only once the key is encoded, and encoding each record's key would remove much of the combiner's gain. That was not measured.

**Cost.** None.

**Test.** `FaultyJobCodeTest.namesTheRecordWithANullWindowKey`, and the expected failure `files/window-key-names-no-record`.
