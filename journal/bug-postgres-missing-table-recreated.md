# A missing PostgreSQL table was created anew, empty

Found by the independent test of the connectors.

**How it showed.** A table was dropped while its job was stopped. After the resume it had 10 of 110 keys, with no message.

**Cause.** Each preparation created any missing table, without knowing that the job had published its stream.

**Fix.** The engine tells the sink which streams the saved version had (`Sink.checkSavedStreams`). PostgreSQL refuses a missing table of those once the schema has a commit record, and gives the statement that continues without the rows.

**Cost.** One more connection for each resumption.

**Test.** `ResumeCheckTest.refusesMissingPostgresTableUntilItIsCreated`.
