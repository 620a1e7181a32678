# The repetition of an upgrade that a cancel has ended is applied after a resume

**Found by** the independent test of the fixes for repeated requests.

**How it showed.** The 409 was lost, and the resumed job got the upgrade's flags.

**Cause.** A cancel or stop recorded only the ids of waiting submissions, and an upgrade did not check for a withdrawn id.

**Fix.** The leader tracks an unanswered upgrade as a `PendingSubmission`. A cancel or stop withdraws it and records its id, and `JobOperations.startUpgrade` refuses the repetition. An upgrade that the job has accepted still succeeds.

**Cost.** One more write for such a cancel or stop.

**Test.** `RequestIdTest.refusesRepetitionOfWithdrawnUpgrade`, in the simulator. The finder's script passed on real processes.
