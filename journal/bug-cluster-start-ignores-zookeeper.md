# `cluster start` reported a ready cluster although its ZooKeeper exited

Found by the independent test of the operator's tools.

**How it showed.** Only the embedded server had died, and it could not start again. The command printed "The cluster is ready".

**Cause.** Readiness was taken from the leader, which was still running and answered without ZooKeeper.

**Fix.** If other processes are running, the command waits until the new server answers a request, and reports its exit like any other.

**Cost.** A failure is reported after up to 15 s.

**Test.** `ClusterZooKeeperTest.reportsEmbeddedServerThatCannotStartAgain`.
