# Equal uplinks below 210 kbit/s can restart a write to Kafka

**Found by** the developer, with other rates in the test of [a saturated uplink](bug-saturated-link-excludes-healthy-writer.md).

**How it showed.** Two workers had uplinks of 128 kbit/s, with a router queue of 30 packets. The one that wrote 1 MB was excluded after 24 s.

**Cause.** Below 256 KiB in 10 s a writer is a suspect, and its probes queue behind its own write. The idle control passes, although its link is no faster.

**Fix.** The control must now show that [its own link is four times as fast](bug-slow-kafka-link-passes-probe.md). Until then the writer is not probed.

**Test.** `SaturatedLinkTest`. The original case passes in one epoch.
