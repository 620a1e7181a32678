# A halt at a bad window key named no record

**Found by** the independent test of the core.

**How it showed.** A null key, or one above 4,096 bytes, in `windowByKey` halted the job "outside any input record".

**Cause.** Both were checked only when the combiner emitted its groups, which belong to no single record.

**Fix.** A null key is checked at its record. The length is known only once the key is encoded, so the combiner keeps the position of each group's first record (`GroupOrigins`), and a halt at the length names it.

**Considered.** Encoding each record's key would remove much of the combiner's gain. That was not measured.

**Cost.** Two sequential stores for each record, and 16 bytes for each group. The throughput was not measured.

**Tests.** `FaultyJobCodeTest.namesTheRecordWithANullWindowKey` and `namesTheRecordWithATooLongWindowKey`.
