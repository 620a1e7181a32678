# Rows behind a lost transaction counted as published, and retention deleted them

**Found by** the independent test of recovery.

**Symptom.** A power loss emptied Kafka's transaction log, and retention deleted the open transaction's rows. The job published on behind that transaction. After the next retention period, a consumer had 100 of 200 rows.

**Cause.** The recovery [left the transaction open](bug-K18-lost-transaction-waits.md), and [nothing waited for it](bug-kafka-open-transaction-exposes-gap.md).

**Fix.** See those two. The same mistake was in the repair of a partly committed transaction: it wrote a commit marker behind rows that retention had deleted while they were still invisible,
and that marker then counted as their publication. Such a partition now gets an abort marker, and its rows are written again.

**Cost.** One more request for each partition of a repair.

**Tests.** `PublicationVisibilityTest.writesNothingBehindLostTransactionOfUnknownProducer` and `rewritesRowsThatRetentionHasDeletedBeforeTheirCommitMarker`.
