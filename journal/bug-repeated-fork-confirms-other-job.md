# A start from a savepoint was confirmed for a job without that state

**Found by** the independent test of the stores.

**How it showed.** The request of `submit --from-savepoint` was lost, and another submission created the job with the same flags but no savepoint. The command succeeded.

**Cause.** The [check for the effect of an unanswered attempt](bug-repeated-request-refused-after-job-end.md) compared the definition and the settings, but not the origin.

**Fix.** One rule: a repeated submission succeeds if the job's record has its definition, settings and origin. The leader returns the origin with the submission, and the client compares it.

**Cost.** One more field in a response.

**Later.** [Request ids](bug-repeated-request-reverts-later-command.md) have replaced the client's comparison.

**Test.** `RequestIdRoutesTest.reportsRefusalIfTheJobHasAnotherOrigin`, with a mock of the leader, and `RequestIdTest.refusesOtherRequestIdIfTheJobHasAnotherOrigin`, in the simulator.
