# A command reported a refusal although its first attempt had taken effect

**Found by** the independent test of histories, from reading.

**How it showed.** The reply to `submit --from-savepoint`, `upgrade` or `rescale` was lost, and the job ended before the client repeated the request. The command reported a refusal, which means that nothing has changed.

**Cause.** The leader recognizes a repetition only while the job is active. Later it cannot tell one from a new request, which it must refuse, because the job would not run.

**Fix.** Only the client knows that an attempt had no answer. If a refusal follows one, it reads the job's submission, and succeeds if that is the requested one. For a start from a savepoint, the job must not have existed before.

**Cost.** One more request for `submit --from-savepoint`. Another HTTP client still gets 409, and must make the same check.

**Test.** `LostReplyTest`, with a mock of the leader.
