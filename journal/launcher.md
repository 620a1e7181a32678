# The launcher and start-up time

## When to rebuild

`bin/weir` must rebuild after an edit, and must not on a machine that got a built checkout and has no Maven repository.

- Modification times were rejected: a copy changes them, and Maven leaves an unchanged jar untouched.
- A stamp that only `bin/weir` writes was rejected: after `mvn package` it would build again, in the middle of a test run.
- Chosen: Maven's package phase writes a checksum of the sources' content (0.04 s to recompute) into `weir-cli/target/lib`.
  That directory is replaced by a rename, so running processes keep their open jars.

## Start-up CPU

`weir run` on 7,054 records, parallelism 4, 32 shared cores at load average 30, so all figures are noisy. Alternating runs:

| Variant | Wall, s | CPU (user + system), s |
| --- | --- | --- |
| No cache | 3.9, 4.0, 3.7 | 9.3, 9.9, 9.8 |
| AOT cache without method profiles (chosen) | 2.6, 2.0, 1.8 | 5.3, 4.9, 5.4 |
| AOT cache with profiles (earlier series; no cache: 9.7, 11.8, 10.5) | 2.2, 1.9, 1.8 | 7.3, 7.1, 6.4 |
| No cache, C1 only (one run; rules out peak speed) | 2.7 | 5.4 |

The process loads 5,300 classes: 630 of Jackson, 310 of ZooKeeper, 170 of picocli, 460 method handle forms. Most of the CPU is the JIT
compiling the code that loads them. The cache costs 9 s for each build. It fits one JDK and one path, so the release archive has a script
instead of a cache. Its name holds the source checksum, so that a copy of newer jars cannot meet an older cache.

- At first only a build by `bin/weir` created the cache. `bin/test` or any `mvn package` then replaced the library, and left it without one.
  Maven's package phase now creates it.
- `-XX:MetaspaceSize=128m` removes a full collection (63 ms) that class loading triggered.
- Wrong guess: the GC log showed 1.1 GB allocated, which looked like oversized buffers. JFR counted about 100 MB; the rest is presumably
  unused thread-local allocation buffers. `-XX:TLABSize=256k` showed no gain, and was dropped.
- A heap above 32 GB turns compressed pointers off, and the JVM then uses no cache at all. The tools' heap is capped at 30 GB.
- `weir status` takes 1.0 to 1.5 s with or without the cache, which does not hold the JDK's HTTP client.
- Not tried: a metadata store in a plain file for `weir run`. It would save ZooKeeper's start, and add a second store to prove correct.

The collector and heap options come from the design (off-heap state, short-lived batches), and were not compared here.

## Processes

A pid file is locked by its process. A pid with a start time would also work, but reports a zombie as running where nothing reaps it.
Servers had no shutdown sequence at first, so that the path that tests exercise with SIGKILL was the only one; see [planned-changes.md](planned-changes.md).

A first version refused a `--state-memory` above four times the heap. `cluster start` derives that flag, so any `-Xmx` of the user ended
all workers. The worker now lowers the budget and says so.

## A deadlock of virtual threads

In one cold start of 201 one-core workers, the job stayed in `restoring` for 135 s, until a planned fault of the leader. A thread dump of every worker found the cause on one of them.
S3 requests then ran on virtual threads. One was loading a class of the SDK, which pins it to its carrier, and waited for the monitor of the jar file. That monitor could only be passed on by
another virtual thread, and one core means one carrier. The request's timeout could not end the wait. The parallel reads of a restore had made this likely; it was possible before.

| Option | Verdict |
| --- | --- |
| Platform threads for requests | An interrupt would not close the socket of an abandoned hedge, which would keep sending to a slow store. Not built |
| Load the SDK's classes in advance | The thread was on the path for retries. No warm-up reaches every path |
| **More carriers than concurrent requests** | Chosen. The scheduler starts them on demand, and it covers every library. `VirtualThreadTest` deadlocks without it |

The leader still sets no time limit on a restore, and the status did not name the worker that it waited for.
