# An open transaction in a table's topic blocked each recovery

**Found by** the independent test of [the load up to the high watermark](bug-table-load-stops-at-open-transaction.md), of which it was a regression.

**How it showed.** A worker was killed while a transaction was open at the end of a table's topic. Nothing was published for over 40 s, although no committed row followed that transaction.

**Cause.** Every load ended at the high watermark.

**Fix.** `CommittedEndSearch` scans the batches between the last stable offset and the high watermark. Unless one of them is committed, the load ends at the last stable offset. The job then published 0.6 s after the kill.

**Rejected.** The high watermark only for the first load: a resumed job would miss rows that were committed while it was stopped.

**Cost.** The batches before the first committed one are fetched at each load, and again each second while the load waits, [unless they belong to one transaction](bug-transaction-scan-delays-recovery.md). A committed row behind an open transaction still makes the load wait.
A transaction counts as committed once its marker is in the partition, as it does for any consumer.

**Test.** `KafkaSourceTest.tableLoadAwaitsOpenTransactionOnlyBeforeCommittedRow`.
