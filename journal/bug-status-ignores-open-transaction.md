# The status was healthy while an open input transaction held all output back

**Found by** the independent test of Kafka input.

**How it showed.** A committed reading had waited behind another producer's transaction for 25 s. The lag was 1 s, and the status said "Nothing holds the job up."

**Cause.** The readers reported the last stable offset as the current end of the partition.

**Fix.** Both readers note when the high watermark passed the last stable offset, and report the end with that age. The leader keeps the earliest such time through recoveries, and the status names the partition.
The reported offset is still the last stable one, because the restart policy and the replay target need an end that can be read.

**Cost.** A producer's own uncommitted records count too, so transactions that outlast two checkpoint intervals plus 5 s make the job degraded. `EndOffset` has a fourth component, and keeps its earlier constructor.

**Tests.** `KafkaSourceTest.agesEndOffsetBehindOpenTransaction`, `UnstableRecordsTest` and `StatusTest.countsLagBehindOpenTransactionThroughRecovery`.
