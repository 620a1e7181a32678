# A job from a shared import could not be deleted

**Found by** an independent test of backups.

**How it showed.** `backup/shared-import-prevents-deletion`: its objects and deleted savepoints stayed, and so did its name.

**Cause.** `ShareMarkers` took any id without a record that had an object in common with a savepoint for a fork, and so the job's own import.

**Fix.** Only objects below the job's prefix count, and markers that name an import are ignored.

**Cost.** None.

**Test.** `JobDeletionTest.deletesJobThatSharesTheTablesOfAnImport`.
