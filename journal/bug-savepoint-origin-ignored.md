# `submit --from-savepoint` succeeded and did nothing

**Found by** the independent test of the operator's tools. A running job with the same flags kept its state, and the command exited with 0.

**Cause.** A submission counted as a repetition if its configuration was equal. The origin was not compared, and not stored.

**Fix.** The job's record has the job id, checkpoint and `--replace-input` of its origin. A submission with another origin is refused, also during the
first preparation.

**Cost.** The job record has version 3. For a job that an earlier revision started, a repetition with `--from-savepoint` is refused.

**Test.** `ContinuationTest.acceptsRepeatedSubmissionOnlyWithTheSameOrigin`.
