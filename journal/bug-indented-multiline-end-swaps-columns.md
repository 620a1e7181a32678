# A header after an indented end of a multiline cell is missed

**Found by** the independent test of the fix named below.

**Promise.** C1, and docs/files.md: the job halts if the text before the names "ends with a stray quote". Wrong rows, exit code 0.

**Trigger.** An export ends with a multiline cell whose last line starts with white space, and has no final line end: ` Doe"role,user,note`. That line is published as a record, and the rows below it are swapped.

**Cause.** `CsvFile.endsMultilineCell` (CsvFile.java:297, 75cf3aaf) tests for an unquoted cell with `getLineText().startsWith(firstCell)`. CsvSplitter has removed the leading spaces from `firstCell`, so the test fails.

**6e56040** has it too. By its code, the parent of 75cf3aaf halts.

**Open. Untried:** Skip the line's leading spaces (`CsvSplitter.isSpace`) before `startsWith`.

**Test.** The expected failure `files/indented-multiline-end-swaps-columns`.
