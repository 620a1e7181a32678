# `weir state` repeated its outage timeout on a running job

**Found by** the independent test of the operator's tools.

**How it showed.** S3 answered 503 only to the command. It ended after 311 s with code 1 instead of 5, and advised stopping the job.

**Cause.** Every failed read counted as a replaced checkpoint if the job had a later one.

**Fix.** An outage ends the command.

**Cost.** None.

**Test.** `CheckpointCommandTest`.
