# `cluster start` accepted another external ZooKeeper root

Found by the independent test of suspected losses.

**How it showed.** A mistyped root was saved. After the next start the cluster was ready and had no jobs.

**Cause.** `--zookeeper` was refused only if the previous server was embedded.

**Fix.** Another address is accepted only with the same root, and only if that has the cluster's `snapshot-store` entry, so the servers of an ensemble can still be replaced.

**Cost.** None.

**Test.** `ClusterZooKeeperTest.acceptsOtherServersOnlyForSameEnsembleAndRoot`.
