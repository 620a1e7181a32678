# A full disk at the Kafka sink's first zstd or Snappy batch halted the job

**Found by** the independent test of the connectors.

**How it showed.** With `--kafka-compression zstd`, or a broker with `compression.type=snappy`, the job halted with `NoClassDefFoundError`. It could not resume until the worker was restarted. No row was wrong.

**Cause.** The [fix for the input](bug-full-disk-halts-compressed-kafka-input.md) covered only the readers. The sink ran the libraries' static initializers without that check: in its warm-up, in its writes, and when it read its own records.

**Fix.** The sink calls `NativeCodecs` before it builds a batch, and before it reads a fetched or staged one. Without space the attempt fails and is repeated, and the worker fails the probe that compares workers.

**Cost.** Publication waits while the disk is full. If the disk fills between the check and the unpacking, that worker must be restarted, as for the input.

**Test.** `OutputCodecTest.waitsForSpaceToUnpackCodec`.
