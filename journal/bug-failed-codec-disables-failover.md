# One job's missing codec failed the Kafka probes of all jobs

**Found by** the independent test of the connector fixes.

**How it showed.** After a zstd job had failed on workers with a noexec temporary directory, another job published nothing while one worker was cut off from Kafka. No release had it.

**Cause.** Each probe loaded every [library](bug-full-disk-breaks-zstd-output.md) that the process had needed, so no worker passed.

**Fix.** A probe loads only the libraries that its own topics have needed.

**Cost.** None was measured.

**Test.** `waitsForSpaceToUnpackCodec`, in `OutputCodecTest` and `KafkaSourceTest`.
