# A refused continuation fenced the Kafka writer of a running job

**Found by** the independent test of the operator's tools. `submit --from-savepoint JOB_ID:N` named a job that ran in the same cluster. The request
was refused, but a publication of that job failed and was repeated. No row was wrong.

**Cause.** The check of the old output settles its transactions, and assumes that its job has ended.

**Fix.** The leader refuses the continuation of a job that it runs or prepares, before anything reads the output. With `--ignore-old-output` the new
job gets its copy. It costs nothing.

**Not covered.** A job that runs in another cluster, or that is resumed during the check, can still be fenced; it then repeats its publication.

**Test.** `ContinuationTest.readsNoOutputOfARunningJobThatIsNamedByItsId`.
