# One `weir savepoint` behind a proxy took 23 savepoints

**Found by** the independent test of the fixes to restored stores and proxies.

**How it showed.** The proxy reported its timeout as 502. No release has it.

**Cause.** [Each 502](bug-proxy-error-counts-as-certain-failure.md) was followed by a repetition.

**Fix.** The second 502 ends the command with exit code 5.

**Cost.** None.

**Test.** `LostReplyTest.reportsUnknownOutcomeAfterSecondBadGateway`.
