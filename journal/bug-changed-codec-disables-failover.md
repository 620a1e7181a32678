# A job's probes needed a codec that it no longer used

**Found by** the independent test of the fixes for Avro names and codecs.

**How it showed.** A job that could not load zstd was resumed with lz4. It then published nothing while one worker was cut off from Kafka. No release had it.

**Cause.** The [awaited codecs of a topic](bug-failed-codec-disables-failover.md) included that of an earlier setting, so no worker passed the probe.

**Fix.** Only the codec of an existing batch is awaited. Each probe loads the configured one itself.

**Cost.** None was measured.

**Test.** `OutputCodecTest.waitsForSpaceToUnpackCodec`.
