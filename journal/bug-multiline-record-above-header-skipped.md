# A record with a quoted line break above the CSV header was dropped

Found by the independent test of the connectors. 6e56040 has it too.

**How it showed.** The record was neither billed nor rejected, with exit code 0.

**Cause.** The check of the lines above the header decoded single lines.

**Fix.** It joins quoted lines, as the search for the header does, and refuses the file if they are a valid record that ends above the header.

**Cost.** Such a file is refused also when a saved job opens it again.

**Test.** `FileMisreadTest.refusesRecordWithLineBreakAboveHeader`.
