# An appended header with a name such as `sales_2026` was missed

**Found by** the independent test of the fixes to formats.

**How it showed.** A job of one field published a column of numbers as cities. 6e56040 has it too.

**Cause.** [A header within a word](bug-word-suffix-in-csv-record-halts-job.md) could have only letters in a new name, and a quoted name counted as part of a word.

**Fix.** A quoted name is whole. Beside two known names, a new one only has to start with a letter and lack `@`.

**Open.** A header with only one known name, such as `"id","sales_2026","phone2"`, is still missed within a line.

**Cost.** A malformed row with two column names halts the job more often.

**Test.** `FileMisreadTest.haltsAtAppendedHeaderWithDigitsInNewName`.
