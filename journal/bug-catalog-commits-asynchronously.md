# A crash of the JDBC catalog's server lost published rows

**Found by** an independent test of a utility's deployment.

**How it showed.** `utility/iceberg-catalog-commits-asynchronously`: with `synchronous_commit=off`, 0 of 100 published rows remained.

**Cause.** The library's connections had none of the PostgreSQL sink's safeguards.

**Fix.** `DurableClientPool` runs each of the library's calls in a transaction that commits synchronously, fails if its wait for a standby is cancelled, and halts on an unlogged catalog table.

An independent retest showed that the library repeated an update of unknown outcome, and then took its own commit for confirmed. The pool no longer repeats it.

**Rejected.** A startup option: PgBouncer refuses it, and it weakens `remote_apply`. A confirming write afterwards: readers would see rows that a crash removes.

**Cost.** Three more round trips for each catalog call. A publisher that pauses before its `COMMIT` blocks its successor for up to 5 s.

**Test.** `ForeignChangeTest.commitsSynchronouslyOnAsynchronousServer`, `refusesUnloggedCatalog`, `repeatsNoCatalogUpdateWhoseOutcomeIsUnknown`; `PostgresReplicationTest.confirmsNoTransactionOfLibraryWhoseWaitIsCancelled`.
