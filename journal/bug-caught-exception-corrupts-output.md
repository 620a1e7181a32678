# A caught exception left a partial row in the output

**Found by** the independent test of state and the API.

**How it showed.** As in [the same find in the core](bug-caught-emit-corrupts-rows.md). With PostgreSQL output, the partial tuple was saved with the checkpoint, and every resume halted.
A function could also catch `JobHaltedException`, or the `UncheckedIOException` of a damaged state table, and continue without its state.

**Cause, fix and cost** are in that entry. A checkpoint that already holds a partial tuple is not repaired.

**Test.** `CaughtFailureTest`.
