# A quote in a TSV header dropped the rows up to the next quote

Found by the independent test of files and types. The support for line breaks in a header's names had caused it.

**How it showed.** 90 of 100 rows became part of a column's name, with exit code 0.

**Cause.** The header was joined without [the check that records get](bug-tsv-quote-merges-rows.md).

**Fix.** With a tab or `|` as separator, a file is refused if the header's first line names every field, and its last line has as many cells.
The first attempt compared the names with their quotes, and an independent test showed that it missed a header with another quoted name.

**Cost.** None.

**Test.** `FileMisreadTest.refusesHeaderQuoteThatCouldMergeRows`.
