# A healthy worker that saturated its uplink was excluded

**Found by** the independent test of [the probes of slow writes](bug-slow-kafka-link-keeps-tasks.md), of which it was a regression.

**How it showed.** Two workers had equal uplinks of 1 Mbit/s, with a router queue of 100 packets. A write of 5 MB, which takes 43 s, was restarted twice.

**Cause.** Any write of over 10 s made its worker a suspect. That worker's probes queued behind its own write, and the idle control passed.

**Fix.** The rate of a write decides, not its duration. `ShardWriter.countDeliveredBytes` reports the bytes that have left the sockets, and a worker is a suspect only if 256 KiB take over 10 s (`DeliveryTimer`).
Only Kafka's `direct` writer reports a count, so no other sink is probed for a slow write, as in 6e56040. The stock producer still times out on a very slow link, which moves its tasks.

Nobody was excluded at 400 kbit/s, or at 1 Mbit/s with 1 or 16 partitions. If only one worker's link fell to 16 or 128 kbit/s, the rows were published after 25 to 26 s.

**Rejected.** A threshold that grows with the size of the write: a link that fails under a large checkpoint would keep its tasks for hours.

**Cost.** One more default method in `ShardWriter`, and one more number in each heartbeat. [Slower uplinks](bug-very-slow-uplinks-restart-write.md) can still lose attempts.

**Test.** `SaturatedLinkTest` and `system-tests/known-issues/kafka/saturated-link-excludes-healthy-writer/verify`.
