# An open transaction hid a backlog in the status

**Found by** the independent test of the connectors. No release had it.

**How it showed.** A job with a backlog of 25 s and a saturated task named only a transaction of 11 s, even on a bounded table that it had finished.

**Cause.** The [message for an open transaction](bug-status-ignores-open-transaction.md) replaced the others, and a table listed the ends of finished partitions.

**Fix.** The message is appended to the others, and a finished partition has no end.

**Cost.** None.

**Test.** `StatusTest.namesBacklogBesideOpenTransaction` and `KafkaTableReaderTest.listsNoEndOfFinishedPartition`.
