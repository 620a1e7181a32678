# A CSV header with renamed columns was missed after a quoted cell

Found by the independent test of the fixes to formats. 6e56040 has it too, and [the rule for one name](bug-one-name-in-malformed-line-halts-job.md) reopened it.

**How it showed.** Below `id,cents,note`, the line `1,2,"Doe"amount,id,comment` was an invalid record. The next row, `600,7,x`, was published as id 600, with exit code 0.

**Cause.** One name alone in a malformed line was data, even outside its quotes.

**Fix.** One name suffices for the halt if it is in text that is appended to a complete quoted cell.

**Cost.** A malformed record of that form halted the job too, and a header after an unclosed quote was still missed. The fix has been replaced by [the rule for the end of a line](bug-ambiguous-csv-line-is-misjudged.md).

**Test.** `FileMisreadTest.haltsAtHeaderInLineWithMalformedQuoting`.
