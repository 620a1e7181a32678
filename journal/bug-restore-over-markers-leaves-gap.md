# A restore that leaves the newer marker in place leaves a gap

**Found by** the independent test of the fix named below.

**Promise.** B2, and docs/files.md:111: "If the output is restored from an earlier backup under a running job, the job halts before its next commit." 8b183a18 is incomplete. 6e56040 has no such check (not run).

**Trigger.** `rm -rf OUT/checkpoint-* && cp -aT BACKUP OUT`, with a full backup. The job continues with "Nothing holds the job up", and the checkpoints since the backup are missing (2,048 rows). `--control` also removes `_commits-v1`, and the job halts. A backup of only `checkpoint-*` gives the same gap.

**Cause.** DirectoryTransaction.java:111 checks only that the previous marker exists. The backup's marker has returned beside it, which no consumer causes, and CommitMarkers.exposeCheckpoint deletes that evidence.

**Open. Untried:** Also fail the commit if `_commits-v1` has a marker below the previous one. The next session then halts if the newest directory is missing, and continues otherwise. Say in docs/files.md that a restore must replace `_commits-v1`.

**Test.** The expected failure `stores/restore-over-markers-leaves-gap`.
