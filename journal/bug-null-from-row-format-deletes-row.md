# A row format's null deletes a table's row again

**Found by** the independent test of the fix named below.

**Promise.** journal/bug-null-from-mapper-ends-file.md calls this fixed: the check applies "to the rows of tables". The row is deleted, with exit code 0.

**Trigger.** A mapper as in docs/reference-tables.md:67, `new TableChange<>(key, message.hasValue() ? message.getValue() : null)`, on a row format that returns null.

**Cause.** 5b7e2f41 moved the check to TableFormats.java:87 and :121. No job reaches either with a null: Connectors.java:62-63 always passes `InputFormat.forRecord`. The test of the reachable path was replaced by tests of these two. The new journal entry names the cost, but no known issue has it.

**6e56040** has it too.

**Open. Untried:** Keep it for compatibility: say in docs/reference-tables.md that this null deletes the row, test that, remove the two dead checks, and correct the journal. Or make it a known issue.

**Test.** The expected failure `files/null-from-row-format-deletes-row`.
