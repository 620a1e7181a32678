# Probes of a locked Iceberg catalog took all connections of its server

**Found by** an independent test of failure detection.

**How it showed.** `probes-exhaust-catalog-connections`: while `iceberg_tables` was locked, four workers used up PostgreSQL's 100 connections in 70 s.

**Cause.** A probe's socket timeout closes only the client's end. A backend that waits for a lock does not notice.

**Fix.** Each transaction of a JDBC catalog has a `lock_timeout` of 10 s, so the server ends the wait.

**Cost.** A commit behind a lock is tried again after 10 s instead of 30 s.

**Test.** `ForeignChangeTest.leavesNoBackendWaitingForLockedCatalog`.
