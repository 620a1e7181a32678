# A job continued on an Iceberg table that had lost its last commit

**Found by** an independent test of reports.

**How it showed.** `reports/iceberg-replaced-table-continues`: after `CREATE OR REPLACE` from an older snapshot, the job ran on with 200 of 300 rows. So it did after `INSERT OVERWRITE`, and after a rollback whose snapshots had expired.

**Cause.** Without a snapshot of the sink among the ancestors, the property `weir.checkpoint` was trusted. It outlasts all of those changes.

**Fix.** `TableLineage` needs evidence: no overwrite since a snapshot of the sink, which earlier metadata files show also after an expiry, or a file with rows of the last commit. Otherwise the job halts, and the operator can declare the snapshot complete.

**Rejected.** A missing parent id as the sign of a replacement: it does not cover two compactions and an expiry.

**Cannot be known.** An overwrite that keeps a row of the last commit and drops older ones equals a deliberate `DELETE`, and is accepted as one.
With copy-on-write, `DELETE FROM t WHERE p` and `INSERT OVERWRITE t SELECT * FROM t WHERE NOT p` both commit one `overwrite` snapshot, which removes files and adds their remaining rows. If each file has a matching row, the two have the same files and rows.
An overwrite without rows is even recorded as a `delete` (`BaseOverwriteFiles.operation`), like that of a retention rule which matches all rows.
Only the user's intent differs, so a rule that halts at one halts at the other, which is the first attempt below. `limits/iceberg-overwrite-keeps-last-commit` is expected to fail.

**First attempt.** It halted at any delete, and at an expired grandparent. An independent retest did both with ordinary retention and nightly maintenance.

**Cost.** One more table property. The job needs the declaration if no row of the last commit is left and over 20 commits of other engines, with an expiry, precede its next one.

**Test.** `ForeignChangeTest.continuesOnlyIfTableHasLastCommit`.
