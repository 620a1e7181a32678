# After maintenance, no snapshot of an Iceberg table had a checkpoint

**Found by** an independent test of sinks.

**How it showed.** `sinks/iceberg-consistent-read-finds-no-snapshot`: after a compaction and an expiry, the documented read of an unchanged upsert table found no row.

**Cause.** An expiry keeps only the latest snapshot, which was another engine's.

**Fix.** Before each transaction and each expiry, the sink adds an empty snapshot with the checkpoint above another engine's. For a stopped job, the manual names the table's property.

**Rejected.** A tag on the sink's last snapshot, which would keep the files that a compaction or a `DELETE` has replaced.

**Cost.** One commit for each change by another engine.

**Test.** `ForeignChangeTest.marksSnapshotOfAnotherEngineWithItsCheckpoint`.
