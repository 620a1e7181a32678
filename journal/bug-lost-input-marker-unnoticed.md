# The loss of an input's commit marker went unnoticed

**Found by** an independent test of broker faults.

**How it showed.** A second open transaction held the position before the first one's commit marker. A power loss removed that marker, Kafka aborted the transaction, and 100 aborted readings stayed billed (`brokers/lost-input-marker-unnoticed`).

**Cause.** The checks compared only the log before the position, but what is visible there depends on markers beyond it.

**Fix.** That dependence is exactly the set of transactions that are open at the position and abort later. Each fetch response lists them, so the position saves their producer ids.
The fetch that compares the last batch's CRC on each new connection now compares that set too, for the position and for a bounded end. It notices a lost abort as well.

**Rejected.** Saving the high watermark of the fetch needs a further fetch for its CRC, and halts on a truncation that changes nothing that was read.

**Cost.** Version 3 of the Kafka position, and no request. An older position is unprotected until the next batch is read. Tables and change streams compare only the transaction of the last batch (`kafka/table-misses-lost-marker` shows the rest): each replica's compaction removes a transaction from that list at its own time, and an independent test of the first version showed a false halt after a change of leader.

**Test.** `KafkaSourceTest.haltsIfTransactionBeforePositionHasAnotherOutcome`.
