# Finished jobs made a change of ZooKeeper server take many seconds

Found by the independent test of the stores and security.

**How it showed.** With 365 finished jobs, the loss of one follower stopped output for 6 to 12 s, and a standby replaced the healthy leader.

**Cause.** A new session read every key that the process had seen, each after a quorum write of its own.

**Fix.** One quorum write is followed by all version queries at once.

**Rejected.** One batched read: it returns the values, which together can exceed the client's packet limit.

**Cost.** None.

**Test.** `SlowZooKeeperTest.verifiesNewSessionWithoutTransactionForEachKey`. `ZooKeeperMetadataStoreTest.refusesServerRestoredFromBackup` shows that a lost write is still noticed.
