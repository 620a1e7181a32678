# A reader's `findOutage` was called during `readRecords`, and its exception ended the worker

**Found by** the independent test of the core.

**How it showed.** A job's own reader iterated in `findOutage` over a list that `readRecords` changes. Each worker that got the job exited with an internal error.

**Cause.** Each heartbeat called the reader from the worker's event loop, against the contract that one thread calls it at a time. An exception in that loop ends the process.

**Fix.** The task asks its reader, and the heartbeat reports the last answer. An exception of `listEndOffsets`, or of a connector while the attempt is built, fails only the job.

**Cost.** An input outage reaches the status one heartbeat later. A connector that blocks in those calls still blocks the worker's loop.

**Test.** `ReaderContractTest`.
