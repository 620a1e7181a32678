# A follower of a finished job never closed its windows

**Found by** an independent test of default settings.

**How it showed.** `SettlementJob` followed a bounded meter job that had finished in one checkpoint, and emitted none of 8 settlements (`defaults/follower-never-closes-last-windows`).

**Cause.** A commit record omits an infinite watermark, so the end looked like a job without a clock.

**Fix.** A job's last commit record has `"final": true`, and a follower's partition ends after its rows.

**Rejected.** `finished` lists only the first source, and timers can fire over further checkpoints, so inferring the end from it could skip rows. The output of a job that finished with an earlier release therefore still does not end its followers (`kafka/old-finished-output-keeps-windows-open`). Nor does a follower end that starts after the final record; it has no row to wait for.

**Cost.** One field in the last commit record.

**Test.** `FollowerTest.endsEachPartitionAfterTheRowsOfTheFinalCommit`.
