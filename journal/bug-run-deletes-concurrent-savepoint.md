# `weir run` deleted a confirmed savepoint

**Found by** the independent test of the stores.

**How it showed.** `weir savepoint` waited behind a slow checkpoint of `weir run`, and the process got SIGTERM. The command confirmed a savepoint, and the next run deleted it. The same happened to the savepoint of `weir stop`.

**Cause.** One checkpoint served both the request and the signal's stop. The shutdown hook recorded its number for deletion, as if nobody else had it.

**Fix.** The HTTP API passes each savepoint to `TerminationSavepoint` before it replies. That number is never recorded for deletion, and an earlier record of it is durably removed.

**Cost.** One directory sync when the record is removed.

**Test.** `RunCommandTest.keepsConfirmedSavepointThatSigtermShares`, with real processes, for both commands. The finder's script passed.
