# Deleting a shared import destroyed its jobs' state

**Found by** an independent test of the defaults.

**How it showed.** `defaults/deleted-shared-import-loses-state`.

**Cause.** A job referenced the tables of a `--share-tables` import for good, and nothing said when it could go.

**Fix.** Tasks rewrite the imported runs in the background, one at a time (`CompactionScheduler`). The status names the import until neither the job nor one of its savepoints reads it.
The first fix took that from the job's origin, and a test of it found a fork whose status named nothing. It now comes from the referenced objects.

**Still open.** A deletion by hand before then loses the state, and so does a savepoint from that time. No program can refuse a deletion in the store, and a job that starts without a copy has no other.
Making savepoints wait for the copy was rejected: a stop would take hours at the size for which the flag exists, and the running job would be no safer. Expected failure: `stores/import-deleted-before-its-copy`.

**Cost.** The import's space a second time, and up to eight tables for each operator and checkpoint until the copy ends. Not measured at scale.

**Test.** `JobDeletionTest.copiesASharedImportSoThatItCanBeDeleted` and `namesTheImportThatAForkOfADeletedJobReads`.
