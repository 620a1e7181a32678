# One record with a time far ahead made backups useless on a mirror

**Found by** an independent test that followed up reports.

**How it showed.** One record was 30 minutes ahead, and 4.3 million followed. The backup had no fingerprint, and the restore was refused (`reports/early-timestamp-prevents-mirror-restore`). With fewer records, a mirror that began after that record was refused for a false cause.

**Cause.** A fingerprint starts at the log's first record at or after a time, which was that record, and the backup gave up beyond 4 million offsets.

**Fix.** The scan has no limit. If it shows that no record equals the one at which the sample has that time, the fingerprint starts there and names it by its digest (`kafkarecords2`). A mirror then needs only the sample. Otherwise it has all records from the first one on, as before.

**Rejected.** Searching for the sample without that scan finds an earlier copy of it in a mirror that is behind.

**Cost.** Each backup, and the restore, read the partition from that record on, until the other timestamps have passed it.

**Test.** `MirrorPositionsTest.findsPositionInMirrorWithOrWithoutAnEarlyRecordFromTheFuture` and `findsPositionInSecondCopyOfRecordsWithTheSameTimes`.
