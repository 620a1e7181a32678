# On a leader of an earlier revision, an applied upgrade is reported as refused

**Found by** the independent test of the stores.

**How it showed.** The new command line upgraded a job on a cluster of 6e56040. The reply was lost, and the job was stopped before the repetition. The command exited with 3, and the job had the new flag.

**Cause.** [Request ids](bug-repeated-request-reverts-later-command.md) have replaced the client's comparison of the job with the request, and the earlier leader ignores them.

**Fix.** None in the code, so this combination still has the fault. The HTTP API's page states it, and the changelog says to upgrade the cluster before the command line. The client could instead exit with 5 for a refusal after an unanswered attempt, if the leader does not announce request ids. That was not tried.

**Test.** `system-tests/known-issues/stores/applied-upgrade-refused-on-old-leader`, which is expected to fail. In place of the earlier leader, a proxy removes the id.
