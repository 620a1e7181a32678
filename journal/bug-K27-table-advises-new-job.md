# A table's changed input advised a new job

**Found by** the independent check of the promises.

**How it showed.** The refusal advised a new job, where a new table name suffices.

**Cause.** A connector does not know that it feeds a table.

**Fix.** `TableAdvice` replaces that advice. The first fix did so only in the discovery of a table's partitions. The independent test of Kafka input then found it in the halts of a running reader, such as for a deleted offset, so the source task replaces it too.

**Cost.** None.

**Test.** `TableInputChangeTest` and `TableLifecycleTest.advisesNewTableNameWhenReaderHalts`.
