# A full disk made a zstd or Snappy batch seem corrupt

**Found by** the independent test of the stores.

**How it showed.** The job halted at its first such batch, and halted again after the disk was freed, until the worker was restarted.

**Cause.** Both libraries unpack native code into the temporary directory in a static initializer, which the JVM never repeats. Every failure of decompression counted as corruption.

**Fix.** `NativeCodecs` loads a library before the first batch that needs it is queued, and only if the directory has space. Until then the partition has an outage with that cause, and the worker fails the probe that compares workers. Loading both at the start was rejected, because it does not help a worker that starts on a full disk.

**Cost.** The partition waits while its worker's disk is full. If the disk fills between the check and the unpacking, that worker must be restarted, which the status says.

**Test.** `KafkaSourceTest.waitsForSpaceToUnpackCodec`.
