# An asynchronous call after a join filled the heap

**Found by** an independent test of operators.

**How it showed.** `operators/async-call-after-join-fills-heap`: one step emitted millions of pairs, and all waited for their calls on the heap. A queue of over 10 minutes also counted as no progress.

**Cause.** Results left only between steps, and waiting records have no codec with which they could spill.

**Fix.** Above 4,096 waiting records, the emitting call waits for results and passes them on, until half are left. Each result counts as progress.

**Cost.** Such a burst holds its task thread, which other tasks share. The limit counts records, not bytes.

**Test.** `AsyncCallTest.holdsFewRecordsOfACallThatEmitsMany`.
