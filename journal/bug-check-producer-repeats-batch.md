# The deployment check failed when its own producer repeated a batch

Found by a run of `deploy/check` with seed 2801.

**How it showed.** Kafka confirmed a send at offset 156654 instead of 156508, and the checker gave no verdict on four jobs.

**Cause.** At a change of the partition's leader, librdkafka 2.0 raised its producer epoch and sent a batch of 146 records again. The log of each replica has both copies, with equal bytes.

**Fix.** The checker takes a gap in the confirmed offsets for a first copy of the sends that follow it, and expects the rows of both. Other content in the gap would give other rows.

**Cost.** None.

**Test.** The same record, checked again.
