# Each recovery fetched the whole open transaction of a table's topic

**Found by** the independent test of [the fix for open transactions](bug-open-table-transaction-blocks-recovery.md).

**How it showed.** A worker was killed while a transaction of 100 MB was open, under a consumer quota of 1 MB/s. Nothing was published for over 40 s.

**Cause.** `CommittedEndSearch` fetched every batch from the last stable offset to the high watermark, because a committed row may lie anywhere between them.

**Fix.** It also fetches the last batch. If a scanned batch has the same producer, and their sequence numbers differ by as much as their offsets, no other record or marker lies between them, and the scan ends.
The job then published 0.3 s after the kill.

**Cost.** One more fetch for a partition with over 1 MiB after its last stable offset.

**Still open.** The scan continues up to the last marker or change of producer, so transactions whose batches alternate are fetched in full; see the expected failure `kafka/interleaved-transactions-delay-recovery`.
Untried: add up the sequence ranges of all open transactions, which `DescribeProducers` lists.

**Test.** The script `kafka/transaction-scan-delays-recovery`. `KafkaSourceTest.tableLoadAwaitsRowBetweenBatchesOfOneOpenTransaction` checks that no committed row is skipped.
