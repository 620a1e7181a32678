# An upgrade that was answered with 409 was stored

**Found by** the independent check of the history.

**How it showed.** ZooKeeper paused during the switch of `weir upgrade`, and the operator cancelled the job. The upgrade exited with 3, but the next resume ran its jar and parallelism.

**Cause.** The end of a job refused its upgrade in any step, also while the accepted configuration was being written.

**Fix.** In the last step, only the preparation answers. A cancel still refuses one that no worker has accepted. After that, the upgrade succeeds, and the cancel follows it.

**Cost.** None.

**Test.** `PendingRequestTest.confirmsUpgradeWhoseConfigurationIsBeingWritten`.
