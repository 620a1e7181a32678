# A repetition that waited too long for memory was reported as refused

**Found by** the developers, by reading [an earlier fix](bug-repetition-waits-for-own-memory.md).

**How it showed.** With a mock of the leader, a large submission with an accepted `request_id` got 409, which means that nothing has changed.

**Cause.** The wait for memory precedes the leader's check of the id, and its timeout had the status of a refusal. A submission names its job only in the unread body.

**Fix.** That timeout is 429, and exit code 5. Its body has no `request_id`, so after an unanswered attempt [the client says](bug-applied-upgrade-refused-on-old-leader.md) that the request may have taken effect.
The same holds for each other error that precedes the check: a wrong token, a body above another leader's limit, and a job whose record cannot be loaded.

**Cost.** Clients get another status and exit code for this timeout.

**Test.** `LargeRequestTest.reportsNoRefusalAfterAdmissionTimeout` and `LostReplyTest.reportsUnknownOutcomeIfRefusalOfRepetitionLacksRequestId`.
