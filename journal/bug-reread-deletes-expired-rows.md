# A reread deleted rows that had only expired, and kept rows before an invalid record

Found by the independent test of Kafka input. [The reread](bug-K2-retention-lowered-and-raised.md) caused both.

**How it showed.** A table's topic had `cleanup.policy=compact,delete`. The record of a row expired, the job was killed, and compaction removed unread records of other keys. The resumed job had no such row, while a job without the failure kept it.
Besides, if a key got a tombstone and then an invalid value while the job was down, the job kept the deleted row. Both were reproduced with processes, for keyed and broadcast tables.

**Cause.** The reread took every missing key for a deleted one, and every invalid record for a confirmation of the stored row.

**Fix.** A row stores its offset, and a position stores the log's first offset at each reread. A row that a reread lacks is

- deleted if its offset was still in the log, since only compaction can have removed it;
- kept if it had expired and no gap follows it;
- unknown otherwise. The logs with and without a removed tombstone are equal, so nothing can decide it.

An invalid record confirms a key if no unverified gap lies between the two, or if the reread has seen an earlier record of the key. Otherwise the key is unknown, even if it had no row.
Only a lookup of an unknown key halts the job, and the key's next change ends that. During a first load such rows are dropped, as in a job that was started later.
Retention that overtakes a reread now restarts the load; it halted the job for a loss that had not occurred.

Halting at the reread was rejected: it would stop jobs that never look such a key up, and no task can visit all keys of a keyed table.

**Cost.** A stored row grows by up to 4 bytes and its offset, and a position by one offset for each reread. Both formats have version 3.
Earlier rows have no offset and count as offset 0. The gaps are kept as one range, so a record between two gaps counts as preceding one.

**Tests.** `TableLifecycleTest.haltsOnlyAtLookupOfRowThatRereadCannotDetermine`, `KafkaInputOptionsTest.recordsOffsetBelowWhichRereadProvesNoDeletion` and `KafkaTableReaderTest`.
