# The default state memory did not fit a small container

**Found by** an independent test of the limits, which saw 400 MiB resident for a heap of 128 MiB.

**How it showed.** The meter job on 2 million meters, with the sizes that a container gets by default. No memory limit was set; these are peaks of the resident size, in MiB.

| Container | Heap | State memory | Anonymous | Mapped files |
| --- | --- | --- | --- | --- |
| 512, before | 128 | 205 | 517 | 32 |
| 512, after | 128 | 96 | 394 | 31 |
| 1,024 | 256 | 410 | 875 | 31 |

**Cause.** Classes, compiled code, stacks and native buffers take 200 to 240 MiB, and the default was 40% of the memory regardless. It also ignored a raised `-Xmx`, which many messages advise: 6 GiB in the Helm chart's 8 GiB left 2 GiB for 3.2 GiB of state.

**Fix.** The default is at most what the heap, 256 MiB and a 16th of the memory leave, and at least a 16th. With the default heap, nothing changes from 1 GiB on.

**Cost.** Such workers keep less state in memory. The runs had two cores, file input and a directory as the store; Kafka and S3 were not measured.

**Test.** `WorkerOptionsTest` checks the sizes against that overhead. It starts no container.
