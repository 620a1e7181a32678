# A worker with a very slow link to Kafka kept its tasks and stopped all output

**Found by** the independent test of the Kafka connectors. It was a regression of [the timeout from the last delivered byte](bug-small-shards-backlog-never-drains.md).

**How it showed.** The link from one of two workers to Kafka fell to 16 kbit/s. Nothing was published, and no task moved.

**Cause.** The write made progress, so it neither failed nor reported an outage. The leader had no suspect, and never had the servers probed.

**Fix.** A worker whose write [takes over 10 s for 256 KiB](bug-saturated-link-excludes-healthy-writer.md) is a suspect, unless a worker reports an outage and may need it as a control. As before, only three failed probes that another worker passes exclude it.
A large write may saturate the link of whichever worker has it, and so fail its probes. The 10 s therefore double with each such exclusion, until the job keeps up again.

The rows were then published 24 s after the fault, with a queue of 6 KB or 100 KB. At 1 Mbit/s for both workers, shared or each their own, no task moved.

**Cost.** The servers are probed during each such write. One that saturates [a very slow link](bug-very-slow-uplinks-restart-write.md) can lose attempts.

**Limit.** A link that passes the probe within 4 s [keeps its tasks](bug-slow-kafka-link-passes-probe.md), even if the other workers write much faster. Write rates are not compared.

**Test.** `system-tests/known-issues/kafka/slow-kafka-link-keeps-tasks/verify`.
