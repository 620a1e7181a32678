# A table's changed input advised a new job

**Found by** the independent check of the promises.

**How it showed.** The refusal advised a new job, where a new table name suffices.

**Cause.** A connector does not know that it feeds a table.

**Fix.** The discovery of a table's partitions replaces that advice.

**Cost.** None. A halt from a running reader keeps the connector's text.

**Test.** `TableInputChangeTest`.
