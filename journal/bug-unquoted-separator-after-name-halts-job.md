# `2,Kansas City, MO` below `id,city` halted the job

**Found by** the independent test of the fixes to formats.

**How it showed.** A job of one field took that row for a second header. 6e56040 reports an invalid record.

**Cause.** Only a space before the matching word marked it as text.

**Fix.** A space after exactly one of the two separators does.

**Cost.** An appended header of two columns with a space after its separator is missed, unless [it follows a digit](bug-spaced-header-swaps-columns.md).

**Test.** `FileMisreadTest.continuesAfterWordThatEndsWithFieldName`.
