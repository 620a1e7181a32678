# A change of leader revives a withdrawn submission that waited for memory

**Found by** the independent test of the fixes for repeated requests.

**How it showed.** A cancel succeeded, and the leader got SIGTERM. The command repeated its request, and the job published exact rows.

**Cause.** The withdrawal is only in that leader's memory.

**Open.** No fix was tried. [Recording the queued ids](bug-repetition-revives-queued-submission.md) should fix this too.

**Test.** `stores/handover-revives-queued-submission` in `system-tests/known-issues`.
