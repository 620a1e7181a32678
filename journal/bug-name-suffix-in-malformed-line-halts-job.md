# `paid` counted as a second column name in a malformed CSV line

Found by the independent test of the fixes to formats. [The rule for one name](bug-one-name-in-malformed-line-halts-job.md) was incomplete.

**How it showed.** `2,20,paid,"form "B" too, ID, photo"` halted a job of the fields `id` and `cents` permanently.

**Cause.** The check counted the cells that end with a column's name, so it counted `id` twice.

**Fix.** It counts distinct names.

**Rejected.** Accepting a suffix only in the cell where an appended header would start: that cell is unknown if the header has another column count.

**Cost.** A cell that ended with another column's name still halted the job. The fix has been replaced by [the rule for the end of a line](bug-ambiguous-csv-line-is-misjudged.md).

**Test.** `FileMisreadTest.rejectsMalformedRecordThatMentionsFields`.
