# The repetition of a withdrawn submission that waited for memory starts the job

**Found by** the independent test of the fixes for repeated requests.

**How it showed.** After a cancel or stop, the 409 was lost. The command exited with 0, and the job published exact rows.

**Cause.** `ApiRoutes` withdraws a queued request without recording its id.

**Open.** No fix was tried. A cancel or stop should write the ids of queued requests to the job's record.

**Test.** `stores/repetition-revives-queued-submission` in `system-tests/known-issues`.
