# A header after an indented end of a multiline cell was missed

Found by the independent test of the fixes for appended headers. 6e56040 has it too.

**How it showed.** The line ` Doe"role,user,note` was published as a record, and the rows below it had swapped columns.

**Cause.** The check took the first cell for a quoted one, because the line did not start with its stripped text.

**Fix.** In [the rule for the end of a line](bug-ambiguous-csv-line-is-misjudged.md), a cell is quoted only if it starts with a quote.

**Cost.** See that rule. With two columns, a space between the quote and the name still hides the header.

**Test.** `FileMisreadTest.haltsAtHeaderThatIsAppendedToOneCell`.
