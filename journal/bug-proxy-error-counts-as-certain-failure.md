# A proxy's 502 or 504 counted as a certain failure

**Found by** a review of the code.

**Symptom.** After such a reply from a mock, the client failed without saying that the request may have taken effect.

**Cause.** `LeaderClient` treated each status but 503 as the leader's answer.

**Fix.** A 502 counts as a lost connection, so the request is repeated with its id. After a 504 without a coordinator's `error` field, the command exits with 5 and says that the request may have taken effect. It is not repeated, since it would exceed the timeout again.

**Cost.** None. A proxy's 504 whose body is JSON with an `error` text still counts as the coordinator's.

**Tests.** `LostReplyTest.repeatsProbeAndChangeAfterBadGateway` and `reportsUnknownOutcomeAfterProxyTimeout`.
