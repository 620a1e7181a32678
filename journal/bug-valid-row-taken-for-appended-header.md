# A valid CSV record was taken for an appended header

Found by the independent test of the fixes to formats. [The check of lines with the right cell count](bug-header-after-multiline-cell-swaps-columns.md) caused it.

**How it showed.** `carole,user` below `user,role` halted the job permanently.

**Cause.** The check read the text `ca` and the header `role,user`.

**Fix.** A valid record is data, unless its first cell is unquoted and has a quote directly before the name. RFC 4180 forbids that, and a multiline cell ends so.

**Rejected.** Requiring a character other than a letter before the name: `admin role,user` is valid too.

**Cost.** It reopened a header after a footer, if the line was also a valid record. It has been replaced by [the rule for the end of a line](bug-ambiguous-csv-line-is-misjudged.md).

**Tests.** `FileMisreadTest.readsValidRecordWhoseFirstCellEndsWithAnotherName` and `haltsAtReorderedHeaderAfterFooterThatIsNoValidRecord`.
