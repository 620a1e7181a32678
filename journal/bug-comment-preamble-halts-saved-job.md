# A comment that listed the columns halted a job

Found by the independent test of files and types. [The check for rows above the header](bug-rows-above-later-header-are-dropped.md) had caused it.

**How it showed.** A job of 6e56040 could not resume on a file that starts with `# columns: meter_id, feeder_id, ...` and a second comment.

**Cause.** Any line after an incomplete header counted as one of its rows.

**Fix.** Only a line with a cell for each field that the incomplete header names counts.

**Cost.** None.

**Test.** `FileMisreadTest.skipsCommentsThatListTheColumns`.
