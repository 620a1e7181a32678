# Deleted output rows and a broker crash caused a false report of lost rows

**Found by** the independent test of the connectors. `6e56040` passes.

**How it showed.** A consumer emptied an idle output partition with `DeleteRecords`, and its leader was killed and restarted. When a replica without the deletion became the leader,
the job halted with `has another log`, and named a leader epoch that no record had.

**Cause.** The crash moved the log start offset back, but the broker's epoch cache stayed truncated. For an epoch before its cache, a broker repeats the requested epoch.
`LogIdentityReader` discarded that response only for an empty log, so the commit record stored it.

**Fix.** A response that repeats the requested epoch counts only if a second request shows that this epoch starts before the end of the log. Otherwise the stored epoch is -1, as for an empty log.

**Rejected.** Fetching the last batch needs more bytes, and compaction may have removed it.

**Cost.** One more request to some leaders, at a new session or after a leader change.

**Test.** `system-tests/known-issues/kafka/deleted-rows-cause-false-loss/verify`.
