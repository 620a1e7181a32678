# The load of a Kafka table missed committed rows after an open transaction

**Found by** the independent test of the connectors.

**How it showed.** A row was committed after a record of another producer's open transaction. A bounded job ran without that row, and exited with 0.

**Cause.** The load ended at the last stable offset, which is the start of the oldest open transaction.

**Fix.** The load ends at the high watermark that it observes at its start, or after a reread. It still reads only committed records.

**Cost.** At each start the streams wait for the open transactions [that precede a committed row](bug-open-table-transaction-blocks-recovery.md). For a producer that has died, that takes up to its `transaction.timeout.ms`.

**Test.** `KafkaSourceTest.loadsTableRowBehindOpenTransaction`.
