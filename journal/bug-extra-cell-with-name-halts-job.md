# A row with an unquoted comma and a column name halts a job of one field

**Found by** the independent test of the fixes to formats.

**How it showed.** `Error, missing field "id",2` below `message,id` halted the job. 6e56040 reports an invalid record.

**Cause.** [A quoted name counts as whole](bug-appended-header-with-new-name-swaps-columns.md), and two known names allow nearly any third.

**Open.** Untried: exempting a quoted name that follows a space.

**Outcome.** The halt is now [the rule](csv-appended-headers.md), and a flag rejects such lines.
