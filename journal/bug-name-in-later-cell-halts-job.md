# One field's name after a malformed cell halted the job

Found by the independent test of the fixes for appended headers. 6e56040 does not have it.

**How it showed.** `2,20,"Smith, Bob" Jr,Boise,ID` halted a job of the fields `id` and `cents` permanently.

**Cause.** The comma within the quotes counted as a sixth cell, so one name sufficed.

**Fix.** By [the rule for the end of a line](bug-ambiguous-csv-line-is-misjudged.md), one name needs enough well-formed cells for a header. This line ends with three of five.

**Cost.** See that rule.

**Test.** `FileMisreadTest.rejectsMalformedRecordThatMentionsFields`.
