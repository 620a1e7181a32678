# The appended header in `Bob,2id, full_name` was missed

**Found by** the independent test of [an earlier fix](bug-unquoted-separator-after-name-halts-job.md).

**How it showed.** A job of one field published names as ids. 6e56040 has it too.

**Cause.** The space marked the line as text.

**Fix.** It does not if the name follows a digit. After a letter, the line reads like `2,Madrid, Spain`, and stays a record.

**Cost.** None.

**Test.** `FileMisreadTest.haltsAtAppendedHeaderWithSpaceAfterSeparator`.
