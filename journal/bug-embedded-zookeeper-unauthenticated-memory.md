# A local peer without credentials ended the embedded ZooKeeper

Found by the independent test of the stores and security.

**How it showed.** 600 connections that each announced a packet of 1 MiB made `weir run` exit with `OutOfMemoryError`.

**Cause.** ZooKeeper allocates the announced length before it knows the peer.

**Fix.** `GuardedConnections` closes a connection without the cluster's identity if it announces more than 2 KiB, is 20 s old, or is one of more than 2,048. ZooKeeper has no hook for the length, so the check is in the one overridable call before the allocation.

**Rejected.** `largeRequestMaxBytes`: it counts requests that are being processed, not buffers that wait for their bytes.

**Cost.** None.

**Test.** `EmbeddedZooKeeperTest.allocatesNoLargePacketForUnauthenticatedPeer`, which also notices if a later ZooKeeper drops that call.
