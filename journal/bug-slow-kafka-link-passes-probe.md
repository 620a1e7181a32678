# A worker whose slow link to Kafka passes the probe keeps its tasks

**Found by** the developer, with other rates in the test of [a very slow link](bug-slow-kafka-link-keeps-tasks.md).

**How it showed.** The link from one of two workers to Kafka fell to 256 kbit/s, with a queue of 15 KB. No task moved, and 4 MB of rows were not published within 70 s. 6e56040 did not publish them either. At 128 kbit/s the tasks moved.

**Cause.** The worker is [a suspect](bug-saturated-link-excludes-healthy-writer.md) only below 210 kbit/s. When every long write was probed, it passed its probe of 10 KiB within 4 s.

**Open.** No fix was tried. The leader would have to compare the workers' write rates, and tell a slow link from a shared one.

**Test.** `kafka/slow-kafka-link-passes-probe` in `system-tests/known-issues`.
