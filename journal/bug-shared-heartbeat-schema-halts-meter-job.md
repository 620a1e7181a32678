# The meter job halts at readings whose Avro schema is named `Heartbeat`

**Found by** the independent test of the [halt at ambiguous Avro values](bug-unread-avro-field-selects-other-record.md).

**How it showed.** The job halts, and 6e56040 bills the reading.

**Cause.** Both steps of the halt change a class, and this job is built in.

**Fix.** The meter job defines a heartbeat by its fields, so its default is [`record-selection=fields`](bug-unread-avro-field-rejects-record.md), which is the rule of 6e56040.

**Cost.** None was measured.

**Test.** `MeterEndToEndTest.recognizesAvroHeartbeatsByTheirFields`.
