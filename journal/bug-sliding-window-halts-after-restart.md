# After a restart, a sliding window halted as an endless timer chain

**Found by** the independent test of state and the API.

**How it showed.** A bounded job had 1.4 million windows of one key, which close at the end of the input. After one kill it halted with "a timer has registered 1000000 successors in a row", at every resume.

**Cause.** `TimerChainGuard` exempts the timers up to the latest one that a record has registered. That time was not saved, so after a restore it covered only the replayed records.

**Fix.** Each checkpoint saves it, as the maximum over the function's tasks, so a restart or rescale never makes the guard stricter. The built-in windows always end, and are not guarded.

**Cost.** Manifest version 5 has the component `latestInputTime`. For an older checkpoint, the function's watermark stands in.

**Test.** `TimerTest.chainUpToTimerOfRecordBeforeRecoveryDoesNotCountTowardTheLimit`.
