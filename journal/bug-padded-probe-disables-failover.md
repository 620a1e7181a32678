# The Kafka source's probe exceeded every fetch, which disabled failover

**Found by** the independent test of the Kafka connectors. It was a regression of [the padded probe](bug-worker-without-large-fetches-keeps-tasks.md).

**How it showed.** Full-size packets from all workers to Kafka were dropped, which a job with 48 partitions and 4 tasks tolerated. One worker was then cut off from Kafka, and kept its tasks.

**Cause.** The probe was padded for the partitions of the whole job, but a task fetches only its own. No worker passed, so there was no control.

**Fix.** `Command.Probe` carries the placement, and an overload of `Source.checkReachable` gets the task of each partition. The Kafka source pads its request for the largest fetch of one task from that broker.

**Rejected.** One probe for each task: its duration would grow with the parallelism.

**Cost.** One more default method in `Source`, and a new protocol version.

**Not tested.** The probe's request for offsets still names all partitions of a leader, as in 6e56040. With many more partitions, it alone may exceed a packet.

**Test.** `system-tests/known-issues/kafka/padded-probe-disables-failover/verify` and `SlowLinkInputTest.probeRequiresOnlyRequestSizeOfLargestTask`.
