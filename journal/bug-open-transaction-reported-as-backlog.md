# An idle job behind an open transaction reported a backlog

**Found by** the independent test of the connector fixes. No release had it.

**How it showed.** The status began with "the input has a backlog", although no record could be read.

**Cause.** The [fix that names both](bug-open-transaction-hides-backlog.md) used a backlog that includes the age of the transaction.

**Fix.** Beside a transaction, only readable records count as a backlog.

**Cost.** None.

**Test.** `StatusTest.countsLagBehindOpenTransactionThroughRecovery` and `namesBacklogBesideOpenTransaction`.
