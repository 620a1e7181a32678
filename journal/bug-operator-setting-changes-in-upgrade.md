# A minimum became a maximum in an upgrade

**Found by** an independent test of operators.

**How it showed.** The table mixed both (`operators/minimum-becomes-maximum-in-upgrade`). The same held for the retention of `deduplicateRecords`.

**Cause.** No schema had these settings.

**Fix.** A built-in operator declares them (`OperatorSettings`), and the manifest saves them. For an earlier manifest they come from the job's previous jar. Changing the schemas instead would have refused every saved job.

**Cost.** A savepoint or an export of an earlier release has no settings to compare, so a start from it needs `--functions-unchanged`.

**Test.** `SavedStateAdmissionTest`.
