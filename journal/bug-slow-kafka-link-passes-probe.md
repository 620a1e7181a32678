# A worker whose slow link to Kafka passes the probe keeps its tasks

**Found by** the developer, with other rates in the test of [a very slow link](bug-slow-kafka-link-keeps-tasks.md).

**How it showed.** The link from one of two workers to Kafka fell to 256 kbit/s, with a queue of 15 KB. No task moved, and 4 MB of rows were not published within 70 s. 6e56040 did not publish them either. At 128 kbit/s the tasks moved.

**Cause.** The worker is [a suspect](bug-saturated-link-excludes-healthy-writer.md) only below 210 kbit/s. When every long write was probed, it passed its probe of 10 KiB within 4 s.

**Fix.** Rates are compared (`ThroughputComparison`). A write that needs over 4 s for 256 KiB has other workers send that many bytes to the sink. The writer is excluded if one of them needs under a quarter of its time in four rounds,
and its own probe fails in the last three. A slow broker passes the writer's probe, and links that are equal or shared fail the control's. The pause between comparisons doubles up to a minute.

**Rejected.** A probe whose size follows the rate, which would also cover faster links: it would reach megabytes, and load a shared link for as long as the write is slow.

**Cost.** One more default method in `Sink`. A link above 520 kbit/s keeps its tasks, however fast the others are.

**Open.** An independent test saw the same with one worker's link to the snapshot store at 1 Mbit/s. Uploads report no rate to compare; no fix was tried.

**Test.** `SaturatedLinkTest`. It replaces one that allowed up to five writes on equal links; that must now be one. The original case passes.
