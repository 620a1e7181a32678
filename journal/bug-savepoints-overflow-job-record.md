# Savepoints and decisions overflowed the job's record

**Found by** the independent test of the operator's tools.

**How it showed.** After about 5,040 stops, or with about 48,000 `--on-clock-jump` decisions, no command on the job returned, not even the deletion of a savepoint.

**Cause.** Nothing bounded the record, and a write above ZooKeeper's limit was retried without end.

**Fix.** A submission, upgrade, savepoint, stop or start from a savepoint is refused if the record would exceed 980,000 bytes. That leaves room for all that an attempt writes.
A record above 985,000 bytes, which only an earlier release can have stored, starts no attempt. Its status asks for the deletion of savepoints, and the job then continues.

**Cost.** The last 2% of the record cannot be used.

**Test.** `JobSizeLimitTest.refusesStopWhoseSavepointWouldFillTheRecord`.
