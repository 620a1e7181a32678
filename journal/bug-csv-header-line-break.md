# A quoted line break in a CSV header rejected every row

Found by the independent test of files and types.

**How it showed.** The header's second line was taken for the header, so every reading had a wrong cell count, or the file was refused for lacking columns that it had.

**Cause.** The search for the header parsed single lines.

**Fix.** Each candidate is joined over its quoted line breaks, up to 1 MiB, as a record is. Parameter tables share that code, and the verifier does the same.

**Cost.** None for records.

**Test.** `FileMisreadTest.findsHeaderWithQuotedLineBreak` and `FileInputTest.findsHeadersWithQuotedLineBreak`.
