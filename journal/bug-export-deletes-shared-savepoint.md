# An export deleted a savepoint that an operator had just been given

**Found by** an independent test of backups.

**How it showed.** `backup/export-deletes-operator-savepoint`: both commands got one checkpoint, and the export deleted it at its end.

**Cause.** A savepoint had no owner. The export took it for its own if an earlier status lacked it.

**Fix.** The record has the owners of each savepoint that no operator has asked for: the schedule, or a client's id (`SavepointOwner`). The last owner's release deletes it, and an operator's request removes all owners.
One checkpoint for each request was rejected by reasoning: a job that has ended has only one to give, and a finishing job would refuse all requests but one.

**Cost.** The query parameter `owner`, and the file `_owner` in an export. An export that an earlier release began leaves its savepoint.

**Test.** `SavepointOwnerTest`, `StateExportTest.continuesMeterJobFromItsExport`.
