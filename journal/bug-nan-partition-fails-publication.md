# NaN in an Iceberg identity partition failed every publication

**Found by** an independent test of clients and connectors.

**How it showed.** With a table that is partitioned by a `double`, each try to publish a NaN failed.

**Cause.** The library's JSON for a file has NaN and the infinities as text, and its parser expects a number.

**Fix.** `TransactionFiles` converts those texts when it reads a file list.

**Cost.** None.

**Test.** `TableContentTest.publishesPartitionsOfNonFiniteNumbers`.
