# Later checkpoints appeared before rows that an open transaction hid

**Found by** the independent test of outputs.

**Symptom.** Another producer held a transaction open in one partition for more than 25 s. A consumer then had 82 of the 100 rows of checkpoint 4, and 70 rows of checkpoint 5.

**Cause.** The commit waited for the last stable offset, but only for 25 s. The next session read the commit markers with `read_uncommitted`, and reported the checkpoint as published.

**Fix.** No rows are committed, and no session opens, while another producer has an open transaction before a partition's end (`OtherTransactions`). The status names the producer, the partition and the command that ends it.
A commit asks only if a partition has grown by more than its own rows.

Waiting for the last stable offset at the opening, the first idea, is not enough. Rows would still be committed behind the transaction, where [retention can delete them](bug-lost-transaction-loses-published-rows.md),
and that offset does not show a transaction whose records are all deleted.

**Cost.** Opening a session takes one more request to each broker. An open transaction now also delays a checkpoint that has no rows in its partition.

**Tests.** `PublicationVisibilityTest.commitsNothingBehindOpenTransactionOfAnotherProducer` and `opensNoSessionWhileCommittedRowsAreBehindOpenTransaction`.
