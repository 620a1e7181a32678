# The advised component changes which record a JSON value becomes

**Found by** the independent test of the [halt at ambiguous Avro values](bug-unread-avro-field-selects-other-record.md).

**How it showed.** After the advised change, a file's charge of 40 was published as -40.

**Cause.** JSON selects the smallest record with all present fields, and the added components change the sizes. The message says so.

**Open.** No fix was tried. An option of the location should say whether the name or the fields decide.

**Test.** `kafka/avro-halt-advice-changes-file-records` in `system-tests/known-issues`.
