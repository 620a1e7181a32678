# Incomplete TLS records from peers without credentials stopped a worker

Found by the independent test of the stores and security.

**How it showed.** 2,000 connections that each sent 15 kB stopped all output of a worker with a 128 MiB heap, also after they had closed.

**Cause.** Each held direct memory. At the limit, every allocation slept on the network thread, which also had to close them.

**Fix.** The limit on unauthenticated connections is one for each 512 KiB of direct memory, from 64 to 2,048. The HTTP port, which had no limit, accepts 1,024 connections at a time.

**Cost.** A process with a 128 MiB heap authenticates at most 256 peers at once; the others connect again.

**Test.** `NettyTransportTest.keepsDirectMemoryFreeOfIncompleteTlsRecords`.
