# A CSV header that followed a multiline cell was missed

Found by the independent test of the fixes to formats. 6e56040 has it too.

**How it showed.** An export ended with a quoted cell of two lines and no line end, and the next had another column order. `600,7` below `cents,id` was published as id 600, with exit code 0.

**Cause.** [The check for an appended header](bug-appended-header-after-quote-swaps-columns.md) required too many cells. The line `late"cents,id,note` has the right count, as has one that starts with a footer.

**Fix.** Such a line halts the job if it changes the column order, or if its first cell has a quote and a second name follows. [A later fix](bug-valid-row-taken-for-appended-header.md) exempts valid records.

**Rejected.** Halting at every such line: `context,` is ordinary data below `text,`. Halting only at an invalid record: the line is valid for a job of strings.

**Cost.** Each record with text takes one more search of the column names, which was not measured. An unquoted footer with an appended header of the same order is still one record, valid or invalid.

**Tests.** `FileMisreadTest.haltsAtHeaderThatIsAppendedToOneCell` and `readsCellThatEndsWithItsColumnName`.
