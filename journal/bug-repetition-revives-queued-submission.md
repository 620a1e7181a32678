# The repetition of a withdrawn submission that waited for memory starts the job

**Found by** the independent test of the fixes for repeated requests.

**How it showed.** After a cancel or stop, the 409 was lost. The command exited with 0, and the job published exact rows.

**Cause.** `ApiRoutes` withdrew a queued request without recording its id.

**Fix.** A cancel or stop durably records the id of every request that it withdraws, before it answers. The id is in the query, so `QueuedRequests` knows it before the body is read, and passes it to the leader.

**Cost.** One more write for such a cancel or stop. A submission names its job only in its body, so the ids of other jobs' queued submissions are recorded too. They do not affect those jobs, but count towards this job's limit of 64 ids. The cancel of an unknown job then creates an empty record, and still answers 404.

**Test.** `LargeRequestTest.passesQueuedRequestIdsToTheLeader`, and in the simulator `RequestIdTest.refusesRepetitionOfQueuedResume`. The finder's script passed on real processes.
