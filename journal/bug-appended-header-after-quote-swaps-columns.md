# A CSV header that followed a quoted cell on its line was missed

Found by the independent test of the connectors. 6e56040 has it too.

**How it showed.** Two exports were concatenated, and the first ended with a quoted cell and no line end. The second had another column order, so 7 mWh were billed for 600, with exit code 0.

**Cause.** A line with malformed quoting became an invalid record before the check for a header. That check also missed a job's only field if its name was joined to the record's last cell.

**Fix.** A malformed line gets the same check without its quotes, also in the verifier. The job also halts at a line that has too many cells and ends with all column names.

**Cost.** A malformed record whose cells name half of the fields now halts the job, as an unquoted one does. A line above 1 MiB is not checked.

**Tests.** `FileMisreadTest.haltsAtHeaderInLineWithMalformedQuoting`, `haltsAtAppendedHeaderThatStartsWithOnlyField` and `FileInputTest.refusesHeaderThatFollowsQuotedCell`.
