# A job that started from a savepoint refused the savepoint's version

**Found by** the independent test of the core.

**How it showed.** A new version started from another job's savepoint and halted before its first checkpoint. A resume with the parent's jar and parameters was refused.

**Cause.** A version is checked against the last checkpoint that tasks have taken. Such a job has none, so it was checked against the restore point of the failed version.

**Fix.** Until its first checkpoint, the job is checked against the sources, functions, states and parameters in the parent's manifest. No format has changed.

**Cost.** Each preparation in that period lists the parent's objects. If the parent's manifest is deleted, or the failed version has removed a table or source, the restore point still decides.

**Test.** `JobVersionTest.resumesVersionOfTheParentUntilAForkHasSavedACheckpoint`.
