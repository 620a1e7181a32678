# The meter job halts at readings whose Avro schema is named `Heartbeat`

**Found by** the independent test of the [halt at ambiguous Avro values](bug-unread-avro-field-selects-other-record.md).

**How it showed.** The job halts, and 6e56040 bills the reading.

**Cause.** Both steps of the halt change a class, and this job is built in. The halt stays, because without it other jobs publish wrong rows.

**Open.** No fix was tried. An option of the location should say whether the name or the fields decide.

**Test.** `kafka/shared-heartbeat-schema-halts-meter-job` in `system-tests/known-issues`.
