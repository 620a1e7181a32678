# An upgrade reverted a change that was confirmed while it started

**Found by** the independent test of the stores.

**How it showed.** `weir upgrade --jar` overlapped a rescale, or an upgrade of a parameter. Both commands succeeded, and the job had the old parallelism or parameter.

**Cause.** `weir upgrade` and `weir resume` read the job's submission, apply their flags and post the whole. The leader did not know which submission they had read.

**Fix.** The leader returns a digest with the submission, and the command sends it back as `base_digest`. The leader refuses an outdated one, unless the job already has the requested
configuration. It first waits for a rescale that is being written; a later rescale is refused during the upgrade. After that refusal the command reads again and applies its flags again, for five attempts in all.

**Cost.** Two optional fields in the HTTP API; no stored format changes. Another HTTP client must send `base_digest` to get the check. `weir submit` on an existing job sends none.

**Test.** `ConcurrentChangeTest`, with processes and a proxy, and `PendingRequestTest.refusesChangeThatWouldRevertRescale`.
