# A job continued on an Iceberg table that had lost its last commit

**Found by** an independent test of reports.

**How it showed.** `reports/iceberg-replaced-table-continues`: after `CREATE OR REPLACE` from an older snapshot, the job ran on with 200 of 300 rows. So it did after `INSERT OVERWRITE`, and after a rollback whose snapshots had expired.

**Cause.** Without a snapshot of the sink among the ancestors, the property `weir.checkpoint` was trusted. It outlasts all of those changes.

**Fix.** `TableLineage` needs evidence: only compactions and appends since a snapshot of the sink, or a file with rows of the last commit. Otherwise the job halts, and the operator can declare the snapshot complete.

**Rejected.** A missing parent id as the sign of a replacement: it does not cover two compactions and an expiry.

**Cannot be known.** An overwrite that keeps a row of the last commit and drops older ones equals a deliberate `DELETE`, and is accepted as one.

**Cost.** One more table property. The job halts until the declaration if a user deletes every row of the last commit, or if a commit of only deletes is followed by two compactions and their expiry before the next commit.

**Test.** `ForeignChangeTest.continuesOnlyIfTableHasLastCommit`.
