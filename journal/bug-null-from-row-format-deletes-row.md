# A row format's null deletes a table's row

**Found by** the independent test of the fixes to formats.

**How it showed.** A row format returned null for a negative price, and the mapper of the manual put that into a `TableChange`. The row was deleted, with exit code 0. 6e56040 has it too.

**Cause.** A null row means a deletion, and [only the engine's own table formats](bug-caught-null-check-drops-tombstone.md) checked for it.

**Attempts that failed.**

- An exception in `Message.getValue` was caught by a mapper.
- 482c17e9 halted the job if a mapper had received null and returned a deletion. Its independent test found that this halts correct jobs: a mapper of change events returns null for "no row after the change", and the next one deletes the row on purpose. It was undone.

**Open.** Both jobs give the engine the same null and the same `TableChange`, so it cannot tell the mistake from the intent.

**Test.** The expected failure `files/null-from-row-format-deletes-row`.
