# A follower of a finished job never closed its windows

**Found by** an independent test of default settings.

**How it showed.** `SettlementJob` followed a bounded meter job that had finished in one checkpoint, and emitted none of 8 settlements (`defaults/follower-never-closes-last-windows`).

**Cause.** A commit record omits an infinite watermark, so the end looked like a job without a clock.

**Fix.** A job's last commit record has `"final": true`, and a follower's partition ends after its rows.

**Rejected.** `finished` lists only the first source, and timers can fire over further checkpoints, so inferring the end from it could skip rows.
Inferring it from a missing watermark fails too: a record of 0b59c3e9 omits both infinities, so one whose input is read but whose first timer has not fired equals the last record of a finished job.
The option `final-checkpoint` therefore declares the fact for such an output, and is checked against the last record. Without it, the windows stay open (`kafka/old-finished-output-keeps-windows-open`).

A follower that started after the final record never ended. Its commit position now starts at that record.

**Cost.** One field in the last commit record.

**Test.** `FollowerTest.endsEachPartitionAfterTheRowsOfTheFinalCommit` and `endsAtCommitThatOptionDeclaresFinal`.
