# Each recovery fetched the whole open transaction of a table's topic

**Found by** the independent test of [the fix for open transactions](bug-open-table-transaction-blocks-recovery.md).

**How it showed.** A worker was killed while a transaction of 100 MB was open, under a consumer quota of 1 MB/s. Nothing was published for over 40 s.

**Cause.** `CommittedEndSearch` fetched every batch from the last stable offset to the high watermark, because a committed row may lie anywhere between them.

**Fix.** It also fetches the last batch. If a scanned batch has the same producer, and their sequence numbers differ by as much as their offsets, no other record or marker lies between them, and the scan ends.
The job then published 0.3 s after the kill.

**Cost.** One more fetch for a partition with over 1 MiB after its last stable offset.

**Several transactions.** That scan still fetched alternating transactions in full, and published nothing for 30 s. It now adds up the sequence differences of all open producers between two fetched windows, and bisects a range that they do not fill.
The job published 0.3 s after the kill. The first version still failed: with batches of 1 MB a window had one producer, so windows now extend until they have each open one. `DescribeProducers` was rejected, because its sequence numbers include records above the high watermark.

**Test.** The scripts `kafka/transaction-scan-delays-recovery` and `kafka/interleaved-transactions-delay-recovery`. `KafkaSourceTest.tableLoadAwaitsRowBetweenBatchesOfOneOpenTransaction` and `findsCommittedEndAmongAlternatingOpenTransactions` check that no committed row is skipped.
