# A command's repetition undid a later command

**Found by** the independent test of the stores.

**How it showed.** The reply to `weir submit` was lost, and an operator stopped the job. The repetition resumed it. A repeated upgrade likewise reverted a later upgrade. All commands succeeded.

**Cause.** The leader and the client recognized a repetition by comparing its content with the job's present configuration, which a later command changes.

**Fix.** Each submission, upgrade and rescale of the command line has a request id. The job's record gets it in the same write as the change, and a request with a recorded id succeeds without a change. The client compares nothing any more.

**Attempts that failed.** The comparisons of [two](bug-repeated-request-refused-after-job-end.md) [earlier](bug-repeated-submit-reports-refusal.md) fixes.

**Cost.** The unreleased version 3 of the record has up to 64 ids, about 2.5 KB. A request that changes nothing takes one more write. A repetition after 64 later requests counts as new, as does each one on a leader of an earlier release, which ignores the id.

**Test.** `RepeatedSubmissionTest.ignoresRepetitionsAfterLaterRequests`, and `RequestIdTest.ignoresRepetitionsAfterFailover`, in the simulator, and `LostReplyTest` and `RequestIdRoutesTest`, with a mock of the leader.
