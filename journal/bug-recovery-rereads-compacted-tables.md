# Each recovery read intact compacted tables from the snapshot store

**Found by** the independent check of the promises. After a listing of the collector had overlapped a compaction, each of two leader kills left a job
with 656 MB of state without output for about 40 s. Its worker had all local copies, and read about 650 MiB from S3. Rows were exact. It was a
regression of [the repair of lost tables](bug-K7-savepoint-after-store-loss.md).

**Cause.** The sweep reported names that a compaction had only reserved. Workers kept each report, and the first snapshot of every restored store
verified all reported tables again. Those reads were no checkpoint progress, so after 10 minutes the job restarted and began them again.

**Fix.** `GarbageFinder` reports a reserved name only after a worker has acknowledged its write. `SuspectObjects` records each table that was found
intact, until the next report of its object. Each such table counts as checkpoint progress. With the same script, the gaps are 1.4 s and 1.7 s, and
the worker reads no compacted table.

**Rejected.** Dropping the report in the worker that reserved the name leaves it in all others, which may get the task later. Removing a verified
name is wrong for a bundle, which also has the tables and roots of other stores.

**Cost.** The leader keeps two more sets of names. There is no new request, and no format has changed.

**Tests.** `GarbageFinderTest`, `LostTableTest.verifiesAnIntactTableOnceForEachReport` and
`SavedStateTest.countsVerificationOfSuspectTablesAsCheckpointProgress`.
