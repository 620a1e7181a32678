# A continuation passed its check while the old job's last commit was pending

Found by the independent test of the operator's tools.

**How it showed.** The old cluster was lost while its commit waited for a standby. A new job continued from the previous checkpoint, the commit appeared, and 992 rows were in both outputs.

**Cause.** The check only read the last commit record, and such a commit is invisible but outlives its client.

**Fix.** `readFinalCommit` ends the old job's backend and takes the progress row from its session. That write waits for the pending commit and for the standby, and refuses any later commit.

**Cost.** A continuation is refused while the old output's standby is down.

**Test.** `PostgresTableChangeTest.settlesOpenTransactionBeforeFinalCommit`.
