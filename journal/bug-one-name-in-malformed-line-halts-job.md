# One field's name in a malformed CSV line halted the job

Found by the independent test of the fixes to formats. [The check of malformed lines](bug-appended-header-after-quote-swaps-columns.md) caused it.

**How it showed.** A badly quoted cell contained `, ID,`. A job of the fields `id` and `cents` halted permanently at "a second CSV header".

**Cause.** The check splits within quotes, so the cell count differed, and one name then sufficed.

**Fix.** A second cell must end with a column's name, or the name must end the line in a file of at most two columns. Otherwise the record is invalid.

**Cost.** A malformed header that keeps only one of its names is taken for an invalid record. The fix has been replaced by [the rule for the end of a line](bug-ambiguous-csv-line-is-misjudged.md).

**Test.** `FileMisreadTest.rejectsMalformedRecordThatMentionsFields`.
