# The verifier skipped published input that Kafka had deleted

Found by the independent test of the operator's tools.

**How it showed.** It accepted an output without rows, and rejected the exact one.

**Cause.** The scan began at the first offset if that was above the job's start, and reset its offset silently.

**Fix.** A deleted input offset, before or during the scan, is an error. The verifier also reads only the job's own columns from PostgreSQL, because users may add some.

**Cost.** Output cannot be verified after its input has expired.

**Test.** `TopicInputTest.refusesToSkipDeletedRecords`.
