# A marker that waited for its followers counted as lost rows

**Found by** an independent test of broker faults.

**How it showed.** Two followers failed between a checkpoint's rows and their marker, for longer than the transaction timeout. The job halted with "Kafka has lost published rows", although nothing was lost (`brokers/unreplicated-marker-halts-job`).

**Cause.** The check took the high watermark for the log's end.

**Fix.** Before it reports a truncation, it asks the leader for its log end. If that reaches the recorded offset, the job waits.

**Cost.** One request, only when the high watermark is behind.

**Test.** `KafkaSinkTest.waitsWhileTheLastMarkerIsAboveTheHighWatermark`.
