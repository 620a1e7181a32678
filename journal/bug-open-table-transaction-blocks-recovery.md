# An open transaction in a table's topic blocks each recovery

**Found by** the independent test of the fix named below.

**Promise.** B5, C8. Regression of 7b863f16. Its journal and docs/reference-tables.md state the wait, but it also occurs where the reason for it does not apply.

**Trigger.** A transaction is open at the end of a table's topic, and no committed row follows it. The job publishes normally meanwhile. Then one worker is killed. No row is published until the transaction ends (measured: over 40 s, twice). 6e56040 recovers in 0.3 s (`NEW_CHECKOUT=CHECKOUT`). Weir's own Kafka sink has a transaction timeout of 15 minutes, so a dead upstream job can cost that long. A resume waits too.

**Cause.** KafkaTableSource.java:121 gives the high watermark as the end of every load (KafkaTableReader.hasReachedLoadEnd).

**Open. Untried:** End at the last stable offset if every batch up to the high watermark belongs to a transaction that is still open (a read_uncommitted fetch shows that). Or use the high watermark only in a table's first load and after a reread, if T1 permits that: a running job does not see rows behind an open transaction either.

**Test.** The expected failure `kafka/open-table-transaction-blocks-recovery`.
