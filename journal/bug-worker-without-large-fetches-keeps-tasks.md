# A worker that got no large responses from Kafka kept its source tasks

**Found by** the independent test of the Kafka connectors.

**How it showed.** Packets above 1,400 bytes from Kafka to one of two workers were dropped. Its partitions were not read for the whole fault.

**Cause.** The source's probe asked only for metadata and offsets, which fit one packet.

**Fix.** As for [the snapshot store](bug-worker-without-large-reads-keeps-tasks.md), a probe transfers a full-size packet in each direction in which the job does.
`BrokerLinkProbe` asks each leader for nine copies of the topic's settings. That exceeds a jumbo frame, and needs neither records nor a new permission.
The request is padded only to the size of a fetch request, because a fault that the job tolerates [must not fail all probes](bug-failed-listing-disables-failover.md).
With the packet filter, the rows were published 17 s after the fault began.

**Attempt that failed.** With the probe alone, a worker with `--kafka-reader consumer` reported no outage and was not probed: each small response cleared the failure.
A stalled consumer now checks its links, and a failure stays until records arrive. The rows were published after 40 s.

**Cost.** Each probe takes one more round trip, with 9 to 16 KB from each leader. While the fault affects all workers, none passes, so none is singled out for another fault.
A saturated link from Kafka with a queue of 100 KB caused no recovery at 1 Mbit/s to one worker, or at 250 kbit/s to both. At 250 kbit/s to one worker, its tasks moved in three of three runs, with and without the fix.

**Not tested.** The same fault between the Schema Registry and a worker, whose probe may get a small response. Brokers that merge repeated resources of a request.

**Test.** `SlowLinkInputTest`: `probeOfEmptyTopicRequiresLargeResponsesButNoLargeRequests`, `probeOfManyPartitionsRequiresLargeRequests` and `consumerReaderReportsOutageWhileLargeResponsesFail`.
