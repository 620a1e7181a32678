# Records of an output without a consumer were dropped

**Found by** an independent test of defaults.

**How it showed.** `defaults/unconsumed-side-output-dropped`: a job emitted to `refunds`, consumed `refund`, and lost half of its rows with exit code 0.

**Cause.** `OperatorOutputs` ignored a tag that matched no consumer.

**Fix.** Such a record halts the job, as does one for the main output of a function that has consumers only for side outputs. `discardRecords()` declares the drop. A function without any consumer may still emit to its main output: that unused branch affects no row, and is plain in the job's code. The graph cannot be refused instead, because it does not show what a function emits to.

**Cost.** A job that relied on the drop needs one more call.

**Test.** `SideOutputTest`.
