# On a leader of an earlier revision, an applied upgrade was reported as refused

**Found by** the independent test of the stores.

**How it showed.** The new command line upgraded a job on a cluster of 6e56040. The reply was lost, and the job was stopped before the repetition. The command exited with 3, and the job had the new flag.

**Cause.** The client assumed that every leader recognizes [request ids](bug-repeated-request-reverts-later-command.md), and the earlier leader ignores them.

**Fix.** After an unanswered attempt, the client needs proof. It repeats a change only if both leaders announce `deduplicates_requests`, and reports a failure as certain only if the error returns the `request_id`.
Otherwise it exits with 5, and says that the request may have taken effect. An attempt that could not connect does not count.

**Cost.** On an earlier leader, a lost reply or a failover fails the command, also where a repetition would have been harmless.

**Test.** `LostReplyTest`, with a mock of the leader. The finder's script passed on real processes.
