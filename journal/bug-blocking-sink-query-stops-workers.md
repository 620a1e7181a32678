# A sink that blocked in `hasSharedTransactions` took workers from all jobs

**Found by** the independent test of the core.

**How it showed.** All workers but one were lost while the call blocked, and another job published nothing.

**Cause.** The worker's event loop made that call, and one of `describeLocation`, although the contract lets both block.

**Fix.** Both run on a blocking thread.

**Cost.** None.

**Test.** `BlockedJobTest.keepsWorkersWhileASinkBlocksInHasSharedTransactions`.
