# A data row became a CSV header if the job read one field

Found by the independent test of files and types.

**How it showed.** A row whose `kind` was `text` was dropped, and later values of `text` came from the `kind` column.

**Cause.** A line was a header if it named all of the job's fields, before the exception for one name applied. The first header's other names were ignored.

**Fix.** A line with all names of the first header is a header, and one name alone is data. In between, a line that names every field is a header only if it is no valid record; otherwise it is ambiguous, and the job halts. A saved position below such a row halts at the resume.

**Rejected.** Requiring all names of the first header: exports that rename a column which the job does not read would have stopped working.

**Cost.** In concatenated exports of one column, each later header is now a record, as the manual always said.

**Test.** `FileMisreadTest.takesOneNameAloneForData`, `haltsAtValidRecordThatNamesEveryField` and `acceptsRenamedUnknownColumnInLineThatIsNoRecord`.
