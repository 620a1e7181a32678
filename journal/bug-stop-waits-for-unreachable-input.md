# A stop waited for an unreachable input whose records were already fetched

**Found by** the independent test of recent fixes.

**How it showed.** The broker of a job with a backlog was killed. `weir stop` ran 10 s later, and had not returned after 40 s.

**Cause.** `3bcf3d74` dated a watermark's advance by the processing of its record, so buffered records needed a new check for partitions.

**Fix.** If the reader's end offsets cover a task's positions, the advance dates from when the task first saw those offsets (`WatermarkAdvanceTracker`).

**Rejected.** `EndOffset.ageMillis` can exceed an offset's age, as behind an open transaction, so it could let the backlog of a fault pass without a check.

**Cost.** A source task lists its end offsets up to twice a second. A source without end offsets still waits for a check.

**Test.** `AddedPartitionTest.publishesRecordsThatPredateAnOutageOfDiscovery`.
