# `weir verify` reported wrong rows for a job from a savepoint

**Found by** the independent test of the operator's tools.

**How it showed.** The exact output of a continued job had "rows that differ from the reference". 6e56040 has it too.

**Cause.** The verifier expects the rows of all earlier input in the first commit record.

**Fix.** If the first checkpoint differs and its number is above 1, the failure says that such an output cannot be verified alone. No commit record tells a continued job from one that has lost its first rows, so the exit code stays 1.

**Cost.** None. Only directory outputs can be merged for a verification.

**Test.** `VerifyCommandTest.namesMissingStartOfOutput`.
