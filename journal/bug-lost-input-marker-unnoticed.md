# The loss of an input's commit marker went unnoticed

**Found by** an independent test of broker faults.

**How it showed.** A second open transaction held the position before the first one's commit marker. A power loss removed that marker, Kafka aborted the transaction, and 100 aborted readings stayed billed (`brokers/lost-input-marker-unnoticed`).

**Cause.** The checks compared only the log before the position, but what is visible there depends on markers beyond it.

**Fix.** That dependence is exactly the set of transactions that are open at the position and abort later. Each fetch response lists them, so the position saves their producer ids.
The fetch that compares the last batch's CRC on each new connection now compares that set too, for the position and for a bounded end. It notices a lost abort as well.

**Rejected.** Saving the high watermark of the fetch needs a further fetch for its CRC, and halts on a truncation that changes nothing that was read.

**Cost.** Version 3 of the Kafka position, and no request. An older position is unprotected until the next batch is read.

**Tables and change streams** cannot compare that set: each replica's compaction removes a transaction from it at its own time, and an independent test of the first version showed a false halt after a change of leader.
The second compared only the last batch's transaction, so one record in between hid the loss (`kafka/table-misses-lost-marker`). Their positions now hold what the reader itself has seen: each transaction of which it has passed a batch but no marker, with that batch's offset and outcome.
The job halts if the broker lists a committed one as aborted, or has an aborted one's batch and does not list it. Saving the end of the last gap was rejected, because a gap within a committed transaction would hide the loss again.
That costs one map copy at each transaction's start and end, and a fetch only for a transaction that compaction has touched.

**Test.** `KafkaSourceTest.haltsIfTransactionBeforePositionHasAnotherOutcome` and `haltsTableIfTransactionBeforePositionHasAnotherOutcome`.
