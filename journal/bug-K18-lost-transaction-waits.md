# A lost transaction whose start was deleted stayed open

**Found by** the work on [power losses](kafka-power-loss.md), and reproduced by the independent test of recovery.

**Symptom.** Kafka's transaction log lost a transaction, and retention deleted its first rows. Consumers got no further row until an operator aborted it.

**Cause.** `OpenTransaction.isWrittenByWeir` recognized a transaction only by its first record.

**Fix.** It takes the producer's first remaining record. If none remains, it compares the producer id with that of the last commit record, which is never deleted.

If none remains of a producer id's very first transaction, nothing shows whose it is. Aborting another client's live transaction would block that client's id, and `ListTransactions` hides the ids that a principal cannot describe.
The job then waits with its staged output, and its status has the command that aborts the transaction.

**Cost.** None outside a repair.

**Tests.** `PublicationVisibilityTest.abortsLostTransactionWhoseRowsRetentionHasDeleted` and `writesNothingBehindLostTransactionOfUnknownProducer`.
