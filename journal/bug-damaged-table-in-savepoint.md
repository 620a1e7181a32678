# A savepoint was confirmed with a damaged table that no task had read

**Found by** the developers, as the rest of [K7](bug-K7-savepoint-after-store-loss.md).

**How it showed.** 4 KiB of a stored table were overwritten. `weir stop` succeeded, and `weir state inspect` then found the savepoint damaged.

**Cause.** The check of a savepoint compared only the sizes of its tables with a listing.

**Fix.** A checkpoint enters the record as a savepoint only after the leader has checked every checksum of its tables (`SavepointVerifier`). It reads up to 32 MiB at a time, whatever the size of a table or value, within a [limit for all jobs](bug-concurrent-stops-fill-leader-heap.md).

- `weir savepoint` takes an ordinary checkpoint, which the collector retains while the leader reads it and the job continues. After a loss, the workers repair the table from a local copy or halt the job,
  and the request takes another checkpoint. That needs no recovery any more.
- A stop or upgrade pauses the job, so the leader first reads the latest saved checkpoint, and repeats that for new tables while the passes get shorter. `SaveCheck` reads only the remaining tables of the last checkpoint.
- The savepoint of a job that is not running is read in full.

The simulator then found a leak: the collector never released the names of a savepoint that was deleted after it had read only a part (`SavepointReferences`).

**Considered.** Reading all tables in `SaveCheck`, or in the workers' snapshots, holds the one checkpoint in flight, and so the output. Deleting a savepoint after a failed check would leave an unverified one after a change of leader.

**Cost.** Each savepoint, stop and upgrade transfers the whole state to the leader. An upgrade's pause includes the read of the tables that were written during the last pass.
`weir savepoint` is refused if a read fails for a minute. The timeout of `weir run` after SIGTERM grows with the state.
With 1.0 GB of state on a local MinIO and a 500 ms interval, a savepoint took 4.8 s and a stop 2.7 s. The longest gaps between publications were 0.84 s and 0.56 s, against 0.64 s before (one run).
Nothing was measured on a large cluster.

**Tests.** `SavedStateTest`: `repairsUnreadDamagedTableBeforeASavepointIsConfirmed`, `refusesSavepointIfUnreadDamagedTableHasNoLocalCopy`, `stopReadsTheTablesThatItsFirstPassHasLeft`
and `publishesWhileASavepointIsVerified`. They replace the expected failure `stores/damaged-table-in-savepoint`. `LostTableTest.verifiesEachPartOfALargeTableWithBoundedReads` covers large tables.

`ContinuationTest.continuesFromThePublishedOneOfTwoCheckpointsWithOneNumber` read the restore point in a race with the new job's first checkpoint. The job now waits for a second worker; the assertion is unchanged.
