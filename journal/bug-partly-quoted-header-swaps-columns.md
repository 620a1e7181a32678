# A renamed header with one quoted name was missed after a quoted cell

Found by the independent test of the fixes for appended headers. 6e56040 has it too.

**How it showed.** Below `id,cents,note` and the line `1,2,"Doe, Jo"amount,id,"name, first"`, the row `600,7,x` was published as id 600.

**Cause.** The search started after the line's last quote, which belonged to the appended header.

**Fix.** [The rule for the end of a line](bug-ambiguous-csv-line-is-misjudged.md) parses well-formed cells backwards, quoted ones included.

**Cost.** See that rule.

**Test.** `FileMisreadTest.haltsAtHeaderInLineWithMalformedQuoting`.
