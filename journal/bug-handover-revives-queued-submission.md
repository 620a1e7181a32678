# A change of leader revives a withdrawn submission that waited for memory

**Found by** the independent test of the fixes for repeated requests.

**How it showed.** A cancel succeeded, and the leader got SIGTERM. The command repeated its request, and the job published exact rows.

**Cause.** The withdrawal was only in that leader's memory.

**Fix and cost.** A cancel or stop [records the queued ids](bug-repetition-revives-queued-submission.md) in the job's record.

**Test.** `RequestIdTest.refusesRepetitionOfQueuedResume` and `refusesRepetitionOfQueuedFirstSubmission`, in the simulator. The finder's script passed on real processes.
