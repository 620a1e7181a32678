# A job of 6e56040 with a saved range rejection published valid readings as invalid

**Found by** the independent test of [the search for old first records](bug-old-checkpoint-hides-stray-first-record.md), of which it was a regression.

**How it showed.** A partition's clock had advanced regularly into a rejected range, retention had deleted its 600 records, and another partition was idle. After the upgrade, all 100 new readings were invalid.

**Cause.** `FirstRecordSearch` assumed a single record in an unreadable partition whose clock led by more than a jump. The range then discarded that clock, and each later reading was a jump within the range.

**Fix.** The assumption is removed. A partition with several offsets gets a first offset only if the search reads its single valid record.

**Cost.** A stray only record that cannot be read again is trusted, also if another partition has an earlier clock: the expected failure `kafka/old-stray-record-deleted`. Expired records and idle partitions are far more common.

**Test.** `JobPreparerTest.marksLeadingOldPartitionOnlyIfItsSingleRecordIsRead` and the script `kafka/old-range-rejects-valid-readings`.
