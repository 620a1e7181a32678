# A restore of the output directory under a running job left a gap

**Found by** a check of the directory sink for [the same fault in PostgreSQL](bug-postgres-restore-leaves-gap.md).

**How it showed.** After the checkpoint directories and `_commits-v1` were rewound from checkpoint 2 to 1, the open session committed checkpoint 3.

**Cause.** The last commit was read only when a session opened.

**Fix.** A commit requires the marker of the previous one. Otherwise the session is replaced, and the engine compares the output with its state. The marker is the evidence, because consumers delete checkpoint directories: a removal of those alone still counts as consumption.

**Cost.** One file look-up for each checkpoint.

**Test.** `DirectorySinkTest.refusesCommitAfterRestoreUnderOpenSession`.
