# A fenced broker renewed a table's tombstone window

**Found by** the independent test that followed up the open leads.

**How it showed.** A job restarted while the table's former leader was fenced. It skipped a compacted tombstone without a halt, and kept using the deleted row.

**Cause.** That of [the stale input end](bug-fenced-broker-stale-input-end.md). The fenced broker's log ended at the saved position, which counted as a catch-up.

**Fix.** Every observation of a table's end uses a confirmed look-up. A worker that reaches only the fenced broker gets none, so its window does not move.

**Cost.** See that entry.

**Test.** `FencedBrokerInputTest.rereadsTableThatIsBehindCurrentLeaderToItsEnd`.
