# An outage or a frozen replica passed as an idle partition

**Found by** independent tests of broker faults and of default settings.

**How it showed.** After 90 s without Kafka, a partition was advanced before its producer had reconnected, and an alarm was lost (`brokers/outage-counts-as-idle-time`).
With a timeout of 2 s, a paused follower made a busy partition idle, which cleared and raised an alarm (`defaults/frozen-replica-passes-as-idle`).

**Cause.** A reader in an outage reports `FETCHING`, which did not restart the timeout. An empty fetch counted as a confirmed end, although the leader had records above its high watermark, or might be deposed. A missing replica was noticed only 5 to 8 s later.

**Fix.** The timeout counts only time in which the end is confirmed without interruption (`IdleTracker`). On Kafka, only `EndProbe` confirms one: a confirmed look-up finds all replicas in sync,
and the leader's log end, from `OffsetsForLeaderEpoch`, equals the position. So no minimum timeout is needed.

**Cost.** A reader with an idle timeout and a silent partition has one more thread and connection to each broker, and looks up once a second. Idleness begins up to 2 s later.

**Test.** `IdleTrackerTest`, `EndProbeTest`, and `KafkaSourceFaultTest.confirmsNoEndWhileLeaderHasRecordsAboveHighWatermark`.
