# A restored timer fired before the tables were loaded

**Found by** the independent test of Kafka input and reference tables.

**How it showed.** A callback registered a timer that was already due, and the job was stopped and resumed. All 100 rows were published as if the broadcast table were empty.

**Cause.** Sources hold their watermark during a load, but a keyed task fired timers up to its restored watermark at the first progress message.

**Fix.** A keyed task fires no timer and keeps its watermark while tables load. The only records that can then reach a function derive from a table's `getInvalidRecords()`.
A lookup for one of them halts the job, even if the function catches the exception.

**Cost.** That halt. Holding such records back would need a place for them in the load checkpoints.

**Test.** `TableTest.firesRestoredTimerOnlyAfterTheLoad` and `haltsAtLookupForInvalidTableRecordDuringTheLoad`.
