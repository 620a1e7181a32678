# A ZooKeeper whose replies took over 1 s never answered

Found by the independent test of the stores and security.

**How it showed.** With replies after 1.2 s from all three servers, no checkpoint was saved in 75 s.

**Cause.** Each request began with a timeout of 1 s, and its timeout ended the session that all requests share.

**Fix.** The requests share one timeout. It doubles, up to 8 s, when every server has timed out in turn, and returns to 1 s at the first reply below 0.5 s.

**Cost.** After all servers were silent, the move from one that is still silent can take up to 8 s, once.

**Test.** `SlowZooKeeperTest.answersWhileAllServersAreSlow`.
